# The node's cost for each write

**Problem.** A node is to take 150,000 and then 250,000 writes/s on six cores at a p99.5 of 1 ms, and to spend 13 µs of CPU time on a write. [Shards](shard-format.md)
remove the hand-offs between threads. This entry is about what one thread then does between the socket, the journal, the acknowledgement and the flush.

## Method

`walbd bench --only-node` drives one node ([the rows `node-*`](../docs/benchmarking.md#one-node)). Two 32-core AMD EPYC VMs with Linux 7.3 were used, both without
performance counters:

- **Busy:** eight reserved cores beside compiles. One binary's time for a write varied from 19 to 27 µs there, so only the shares within a profile count.
- **Idle:** a node on six cores, 200 volumes of 8 MiB, a 1 GiB journal, tmpfs, steps of 2 s. Its speed still drifted by 15% between series.

These volumes are smaller than the rows', and the journals had not wrapped ten times. Slashes separate runs.

## Where the time goes

One thread without relays, 33 connections, a closed loop at depth 1, on the busy machine. Cells are µs a write, from one profile each. The send does not change, so it
shows how fast the machine was.

| | Before | With the changes below |
|---|--:|--:|
| `send` of the acknowledgement | 7.9 | 8.4 |
| `recv` | 1.6 | 1.8 |
| epoll, and entry to the kernel | 1.0 | 1.0 |
| Journal and flusher writes to tmpfs | 4.7 | 3.5 |
| AES-GCM | 0.76 | 0.73 |
| CRC32C | 0.23 | 0.22 |
| XXH3 | 0.96 | 0.20 |
| libc, mostly two copies of the payload | 1.2 | 1.1 |
| Allocator | 0.91 | 0.35 |
| walbd's own code | 3.5 | 3.5 |
| **Total** | **23.0** | **21.0** |

Earlier profiles gave walbd's own code about 10 µs. They included the relays, and probably cache misses on state that several threads touched. What remains has no
function above 0.2 µs. The stamps of format version 4, with the encoding of the batch, take under 0.05 µs, and their extra copy is between cached buffers. The parity block that they
replaced took 3.5 to 5.9 µs.

## Changes

| Change | Gain alone | Kept |
|---|---|---|
| XXH3 with AVX-512, chosen at run time. The library's default is SSE2 | 239 to 104 ns in cache; 0.96 to 0.20 µs in the node | Yes |
| Payloads and batches come from reused chunks (`BufferArena`). jemalloc makes a slab for each 4 KiB object | 0.91 to 0.35 µs | Yes |
| Copy a TLS record's pieces together, and encrypt them with one call | An acknowledgement 49 to 34 ns, 4 KiB 492 to 410 ns; 16 KiB 1,409 to 1,522 ns | Yes |
| `XorBlocks` is vectorized, for format version 3 | Confirmed in the disassembly, not timed | Yes |
| No heap closure for a device write, and no shared pointers for a receive or a notification | Below the noise | Yes: it is less code |
| Write a shared tmpfs file through a mapping | Idle: 330/280 against 284/223 thousand writes/s; 1 MiB writes 3,300 against 2,200 MiB/s | Yes |
| Shorter steps of the flusher | p99.5 falls by a fifth, below | Yes |
| Prefetch the AES keys during the system calls | Idle: 330/280 with, 335/275 without | No |
| Non-temporal stores for the payload's aligned copy | Idle: 320/289 against 330/280 | No |
| Handle at most 8 sockets in an iteration, while their state is cached | Idle: 307/261 against 330/280. The journal batches shrink | No |
| Transparent huge pages for the heap | Idle: 290/265 against 330/280. The busy machine had suggested a gain of 4% | No |

The guess behind the last four was that the payloads evict each connection's state from the L2 cache. Their results do not support it.

### One tmpfs file, several threads

`pwrite` holds the inode's lock. Random 4 KiB writes to a 1 GiB file, in µs for each block and thread:

| | One thread | Six threads | Blocks/s of six, thousands |
|---|--:|--:|--:|
| `pwrite` | 2.5/2.1 | 17.8/14.4 | 337/417 |
| `process_vm_writev` to a mapping, one block a call | 2.8/2.6 | 3.5/3.7 | 1,703/1,613 |
| The same, 16 a call | 2.1/1.5 | 2.0/2.3 | 2,968/2,570 |
| **`process_vm_readv` into the mapping, 16 a call** | 1.6/1.2 | 1.9/2.1 | 3,160/2,809 |
| `memcpy` to the mapping | 0.9/0.8 | 1.0/1.2 | 6,020/5,195 |
| Non-temporal stores to the mapping | 0.5/0.5 | 0.6/0.6 | 10,695/9,854 |

The kernel's copy fails with `EFAULT` on a full file system or a truncated file, and a `pwrite` then reports the cause as before. The process's own stores would save
about 2.5 µs more for each write. They were [rejected again](copy-limit.md): they raise SIGBUS, SIGKILL can end them inside a sector, and no disk would gain.

The mapped pages count in the node's `RssShmem`, and unmapping them takes 0.08 s a GiB at exit. A file with one writer therefore keeps `pwrite`.

### The flusher's steps

The flusher yielded after 1,024 units of work, which were assumed to take 100 µs. The p99 of 0.8 ms beside a median of 0.09 ms suggested that they take far longer. Idle
machine, the fleet load, p99.5 in ms:

| Least units in a step | 150,000 writes/s | 200,000 writes/s | Closed loop at depth 8, thousands |
|---|--:|--:|--:|
| 1,024 | 0.46/0.47 | 1.06/0.93 | 529/569 |
| **128** | 0.36/0.40 | 0.88/0.74 | 543/587 |
| 64, and 12 instead of 32 for each appended block | 0.52/0.33 | 1.08/0.67 | 555/578 |
| The same, and tmpfs writes in portions of 16 KiB | 0.60/0.33 | 0.78/0.80 | 560/610 |
| The same, and rounds of at least 4 MiB | 0.34/0.31 | 0.65/0.83 | 556/579 |

The last three do not differ by more than their runs do. A step also grows with the duration of the iteration, so that a thread that is saturated by reads or discards
does not slow its background work eightfold.

### Sleeping and polling

A thread polled whenever four waits in five ended within 200 µs, or 99 in 100 within 1 ms. Random events meet that from about 5,000 a second. One thread on the busy
machine:

| Writes/s | Polling: cores | Sleeping: cores | Polling: p99.5, ms | Sleeping: p99.5, ms |
|--:|--:|--:|--:|--:|
| 4,200 | 0.84 | 0.29 | 1.1 | 3.2 |
| 10,500 | 1.00 | 0.47 | 0.24 | 2.1 |
| 25,000 | 0.99 | 0.74 | 0.66 | 2.0 |
| 35,000 | 1.00 | 0.85 | 0.66 | 2.0 |

On the idle machine, six sleeping threads had a p99.5 of 0.51 ms at 26,000 writes/s, 1.1 ms at 150,000 and 2.5 ms at 200,000. With polling, the last two were 0.94 and
0.86 ms. So polling pays on a busy thread, and costs most where it gains least. `SpinPolicy` now polls in two cases:

- **The event's descriptor was also ready in the last 500 µs**, or 2 ms for the long limit. A client at depth 1 then waits for this thread. Many independent clients seldom
  meet that. Depth 1 took 46/53 µs against 59/52 before, and 50/47 against 58/51 through vhost-user.
- **Four waits in five are below 100 µs**, which is from about 16,000 events a second.

Polling only for 30 µs, the cost of a sleep, saved no CPU time and did not protect the tail. **The cost of the rule** is a higher p99 at a moderate load, and more so on a host
that is slow to resume an idle vCPU. A write also takes 46 to 65 µs of CPU time on a thread that sleeps before it, because the caches are cold afterwards.

### Journal writes in flight on a device

Eight shards with four writes each made small batches, and each needs a flush of the device's cache. Thousands of writes/s in a closed loop:

| Writes in flight for each shard | Loop device, busy, four cores | Loop device, idle | ext4 on virtio, idle (node's cores) |
|--:|--:|--:|--:|
| 4 | 83/86 | 144 | 97 (5.6) |
| 2 | 80 | 142 | 88 (5.2) |
| 1 | 104/99 | 152 | 90 (4.5) |

A fixed limit of one would cost a lone volume [a fifth of its rate](adaptive-polling.md#cpu-per-write-on-a-saturated-disk). So the four writes now belong to the device: a
shard may always have one, and a batch that can still grow waits while the device has four. That rule itself was not timed.

Registered buffers were not built. Pinning the pages is 2.5% of the node's time on both devices, and the buffers would count against `RLIMIT_MEMLOCK`.

## The roofline, and what stands in the way

The parts are those of the profile above, whose total was 21 µs.

| Part | µs a write | Why it stays |
|---|--:|---|
| TCP: one `recv`, one `send`, epoll | 11.2 | A connection of the fleet load has nothing to batch. On loopback, half of the `send` is the peer's receive path |
| Two writes to tmpfs | 3.5 | A disk's submissions cost more |
| Decryption and two checksums | 1.1 | At the libraries' speed |
| **The least for this design** | **15.8** | |
| Copies, allocator and own code | 5.0 | Spread over about a hundred functions |

The node takes 1.3 times that limit. On the idle machine it took 18.2/21.4 µs a write at depth 1, which puts the limit at 13.7 µs or more. So **13 µs is below the limit
with one acknowledgement for each write.** At depth 8, where
writes share their packets, the same node takes 10 to 11 µs. 250,000 writes/s saturate six cores (24 µs a write with its reads and confirmations; p99.5 of 5 to 23 ms).

The next gain has to come from fewer packets or a cheaper transport, such as datagrams with segmentation offload. In a cluster on one machine, the limit is instead the
sleeping: 24 shards at 90,000 writes/s each sleep about once a write, and `hosts-p99` then had a p99 of 3.8 to 7 ms on 22 cores under each of three polling rules.
