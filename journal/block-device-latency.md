# The fleet load on block devices

**Problem.** `loop-hosts-p99` reached 31,000 writes/s at a p99 of 1 ms. The same load on tmpfs reached 106,000, and fio got 104,000 from the same loop devices. The target is 80,000.

## Method

An instrumented build read its variants from a shared file, and one cluster alternated them in steps of 2 s, on an idle 32-core EPYC VM with Linux 7.3. The loop devices had the row's sizes. The disk, virtio under ext4, had
volumes of 8 MiB and journals of 512 MiB, and all three nodes shared it. The journals had not wrapped ten times. The nodes timed each entry, and the kernel's block tracepoints divided the journal writes of one
device. Slashes separate steps.

## Where the time goes

Both devices have a volatile cache and no FUA, so a journal write is a data write and a cache flush. The kernel delays that flush until no other synchronous write is transferring its data. Cells are µs. The slowest 1% is the mean of those
requests. The indented parts come from a trace of 0.5 s, whose slowest 1% are those of the journal writes and exclude the stalls of the node's own threads.

| | Loop, 40,000 writes/s: typical | Slowest 1% | Loop, 80,000: typical | Slowest 1% | Disk, 10,000: typical | Slowest 1% |
|---|--:|--:|--:|--:|--:|--:|
| Waiting for a journal slot | 53 | 1,850 | 151 | 3,680 | 738 | 3,235 |
| The journal write | 181 | 1,046 | 339 | 7,316 | 1,511 | 4,179 |
| – its data | 79 | 258 | 123 | 412 | | |
| – waiting for other shards' data, or for the previous flush | 47 | 190 | 81 | 256 | | |
| – the cache flush | 74 | 232 | 108 | 556 | | |
| Both, with the flusher paused | 190/207 | | 423 | | 633 | |
| Both, without cache flushes | 90/111 | | 197 | | 532 | |
| **The client's p50 and p99** | 420 | 1,490 | 850 | 3,080 | 2,570 | 6,650 |

| Cores, from a profile of 1 s | Loop, 40,000 | Loop, 80,000 | Disk, 10,000 |
|---|--:|--:|--:|
| Nodes: computing | 3.0 | 4.3 | 1.2 |
| Nodes: sending and receiving | 1.9 | 3.5 | 0.6 |
| Nodes: submitting to the device | 1.7 | 2.3 | 0.7 |
| Nodes: polling | 5.2 | 3.5 | 2.4 |
| The driver's threads, for three devices | 2.4 | 2.7 | 0.4 |
| Gateways; load generator. Both include polling | 7.9; 4.1 | 9.8; 4.1 | 4.0; 3.3 |
| Idle | 5.9 | 2.2 | 14.5 |
