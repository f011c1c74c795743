# The roofline of a write

The targets are 150,000 writes/s per store, 50,000 per server core, and 0.10 ms at depth 1. Before
tuning anything, we need to know what the machine allows, and which costs are ours to remove.

## Unit costs

`build/walbd_unit_costs /dev/shm /var/tmp` measures these in 10 s, and `bench/run limits` records
them. The machine is a VM with 32 AMD EPYC cores at 2.6 GHz, so 1 µs is 2,600 cycles. Cells are µs
per 4 KiB: the median of three runs, and the range. **The machine was busy** with compiles (load
average 9 to 12), and the slowest run was up to twice the fastest.

| Operation | One per call | 32 per call |
|---|--:|--:|
| Copy, in cache | 0.06 (0.04 to 0.11) | |
| Copy from a random address in DRAM | 0.75 (0.71 to 0.91) | |
| Copy to a random address in DRAM | 0.44 (0.43 to 0.44) | |
| CRC32C, in cache | 0.10 (0.10 to 0.14) | |
| CRC32C, from DRAM | 1.07 (0.94 to 1.13) | |
| Empty system call | 0.22 (0.22 to 0.25) | |
| Clock read | 0.03 | |
| Unix socket send | 2.07 (1.80 to 2.56) | 0.31 (0.31 to 0.50) |
| Unix socket receive | 2.02 (1.79 to 2.43) | 0.30 (0.29 to 0.41) |
| Unix socket, 64 bytes: send, receive | 1.15, 1.06 | |
| Loopback TCP send | 5.68 (5.17 to 6.26) | 0.53 (0.51 to 0.61) |
| Loopback TCP receive | 0.93 (0.85 to 1.04) | 0.25 (0.25 to 0.29) |
| Loopback TCP, 64 bytes: send, receive | 5.41, 0.83 | |
| tmpfs overwrite | 1.62 (1.44 to 2.86) | 0.61 (0.58 to 1.29) |
| tmpfs first write | | 3.36 (2.26 to 3.69) |
| tmpfs read | 1.21 (1.16 to 2.60) | |
| ext4 synchronous direct write: elapsed | 186 (162 to 267) | 9.0 (6.7 to 10.7) |
| ext4 synchronous direct write: CPU | 35 (29 to 57) | 2.0 (1.2 to 2.3) |
| ext4 random direct write, 128 per submission: elapsed | 13.9 (13.0 to 15.1) | |
| ext4 random direct write, 128 per submission: CPU | 6.9 (6.2 to 7.6) | |

| Round trip between two threads, 4 KiB and a 64-byte reply | Unix socket | Loopback TCP |
|---|--:|--:|
| Both poll | 10.2 | 18.3 |
| Both sleep: elapsed | 93 (66 to 94) | 90 (19 to 93) |
| Both sleep: CPU | 74 | 71 |

So one wakeup costs about 40 µs of latency and 30 µs of CPU. The 19 µs run used one core's worth of
CPU and no more, which suggests that the scheduler had put both threads on one core.

The socket costs are measured on one thread, so they leave out cache misses between cores and are a
true floor. A loopback TCP send includes the receiver's protocol processing.

One measurement was wrong at first: a TCP receive appeared to cost 5.3 µs. The stream ran one way,
so every receive sent an acknowledgement through the stack. With the ends taking turns, as requests
and replies do, it costs 0.9 µs.

## CPU per client write, on tmpfs

"Deep" has 32 writes per system call on each connection. "Shallow" has one, as when 200 gateways
each send one write at a time. The journal is group-committed in both, and nobody sleeps.

| Step | Copies | Deep | Shallow |
|---|--:|--:|--:|
| Gateway: receive from the client | 1 | 0.30 | 2.02 |
| Gateway: checksum | | 0.10 | 0.10 |
| Gateway: send to three stores | 3 | 1.59 | 17.04 |
| Gateway: receive three acknowledgements | | 0.08 | 2.49 |
| Gateway: reply | | 0.04 | 1.15 |
| **Gateway** | 4 | **2.1** | **22.8** |
| Store: receive | 1 | 0.25 | 0.93 |
| Store: verify the checksum | | 0.10 | 0.10 |
| Store: journal write | 1 | 0.61 | 0.61 |
| Store: acknowledge | | 0.17 | 5.41 |
| Store: block-region write | 1 | 1.62 | 1.62 |
| Store: its source has left the cache | | 0.69 | 0.69 |
| **Store** | 3 | **3.4** | **9.4** |
| **Gateway and three stores** | 13 | **12.4** (32,000 cycles) | **50.9** (132,000 cycles) |
| System calls, besides polling | | 3.5 | 17 |
| Writes/s per core | | 80,000 | 20,000 |
| Writes/s per store thread | | 290,000 | 107,000 |
| Writes/s per gateway thread | | 470,000 | 44,000 |

The floor has no dirty map, framing, allocation or scheduling, and no absorbed overwrites. Reading
the journal back, instead of flushing from a copy in RAM, adds about 0.6 µs per store.

## The other workloads

| Workload | Sum | Limit |
|---|---|--:|
| Depth-1 write, everyone polls | both round trips, one more TCP send, two checksums, an 8 KiB journal write | 37 µs |
| Depth-1 write, everyone sleeps | the same, with four wakeups | 190 µs |
| Deep random read | store 1.9 µs, gateway 1.1 µs, epoch confirmation by a second store 0.2 µs | 310,000/s per core, 530,000/s per store thread |
| 1 MiB sequential write | per block, a store spends 1.6 µs, or 2.3 µs if the flush misses the cache | 1,700 to 2,500 MiB/s per store thread |
| ext4, deep: CPU | gateway 2.1 µs, each store 9.5 µs | 33,000 writes/s per core |
| ext4, deep: device | 24 KiB per client write: three appends and three random writes | 24,000/s from the random writes alone; fio got 15,700/s with both |
| ext4, depth 1 | the polling path, with a synchronous write in place of the tmpfs write | 220 µs; fio's three parallel writers took 340 µs each |

## What follows

- **50,000 writes/s per core leaves 7.6 µs per write** for all of walbd's own work in four
  processes, and for polling. One wakeup costs four times that, so a loaded thread must not sleep
  more than about once per 20 writes.
- **Copies and checksums are cheap; system calls and cache misses are not.** A send costs 5 µs
  whatever it carries, and a block costs ten times as much to touch once it has left the cache. A
  checksum belongs directly after the receive.
- **One store thread cannot reach 150,000 writes/s from shallow TCP connections** on the measured VM:
  the acknowledgements alone take 58% of it. That takes several stores per node, or fewer
  acknowledgements than writes. Unix sockets would lower a store to 6.2 µs, but only on one host.
- **0.10 ms at depth 1 allows one wakeup of the four.** The gateway and the stores have to poll.
- **On ext4, 26,000 writes/s is above the device's limit without merging.** It depends on the
  flusher skipping overwritten blocks and joining adjacent ones, and so on the ratio of journal to
  volume size.
- **The first write to a tmpfs page costs five times an overwrite**, so a run without a prefill
  measures the kernel's page allocator.
