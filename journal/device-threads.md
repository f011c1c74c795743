# Several threads for one device

[Shards](shards.md) have replaced these relays.

## Problem

Under [the fleet load](../docs/benchmarking.md#the-fleet-load), release 0.1 held a p99 of 1 ms up to about 30,000
writes/s. Its store thread was saturated at 15 to 22 µs a write, and walbd's own code was a quarter of that. The budget for
150,000 writes/s is 6.7 µs.

Unless a figure names `bench/run`, it is one step of 2 s with volumes of 8 or 16 MiB and a journal of at most 1 GiB, on
tmpfs and a 32-vCPU VM. Such steps do not meet the suite's conditions. Four VMs were used, and one binary differed by up to
40% between them, so only figures in one table are comparable.

## The roofline

A write with its 0.43 reads is 3.86 TCP exchanges, or 3.06 with [a deferred third copy](third-copy.md). With
[the unit costs](roofline.md), 150,000 writes/s need:

| Part | µs each | Cores |
|---|--:|--:|
| 460,000 TCP exchanges, both ends, with epoll | 15 | 6.9 |
| 214,000 NBD requests, both ends | 8 | 1.7 |
| 1,030,000 blocks encrypted or decrypted | 0.7 | 0.7 |
| 450,000 blocks written to tmpfs twice | 2.9 | 1.3 |
| 450,000 replica writes and 214,000 requests in walbd's own code | 2.5 | 1.7 |
| Sum | | 12.3 |

We expected that to fit 32 vCPUs easily. It does not, for two reasons that one-thread unit costs cannot show:

- A cache line took 60 ns between a few pairs of vCPUs, and 240 to 550 ns between the others. A loopback connection's state is
  written by both ends.
- Threads seem to slow down as the VM fills, probably because vCPUs share cores. That was not measured by itself.

## Options

| Design | Result |
|---|---|
| Shards of the device, each with a thread and a journal | Not built. Four stores a node are the same thing without the format change, and reach 50,000 writes/s in release 0.1. A volume must fit one shard and gets one thread, a store of 0.1 cannot be divided, and connections and heartbeats multiply. |
| Jobs for single system calls, which any idle thread takes | Not built. Each job moves four to six cache lines through the store's thread, about 1.5 µs a write. |
| Any thread runs the store under a lock | Not built. The store's state would move between cores. |
| **Network loops and a device loop around one journal** | Chosen. It needs no new format or setting, speeds up a single hot volume too, and lies below `Stream` and `Device`, so the simulator runs the same engine. |

`StreamRelay` gives each accepted connection to one of three network loops, and `DeviceRelay` gives disk writes to another.
They exchange messages through `LoopQueue`. [A pool](thread-pool.md) runs all five loops on one thread until the load needs more.

## What each step gained

The first version left the payload to the store's thread: its checksum, its copy into aligned memory, and the journal write.
It relayed only the sockets and the flusher's writes.

| First version, three threads a gateway | Closed loop, writes/s | p99 at 110,000 writes/s, ms |
|---|--:|--:|
| Two network loops (two threads a gateway) | 152,000 | 1.5 |
| Three network loops | 150,000 | 0.77 |
| The same without prefetching the payload | 180,000 | 0.68 |
| Journal writes on the device loop | 185,000 | 0.81 |
| Journal writes on a loop of their own | 186,000 | 1.01 |

Prefetching was meant to hide the other core's cache, and gained nothing. The store's thread still took 5 µs a write at depth 32,
without any socket. So the network loop now verifies the checksums and makes the aligned copy, and the store's thread does not
touch a payload. On tmpfs that gained nothing by itself, because the device loop then limits the rate: 8 volumes at depth 32
gave 224,000 writes/s before, and 218,000 afterwards on another VM. It removed 8% of the store's thread from the profile.

An allocation for each payload was the wrong first attempt: remote frees took 7% of the store's thread, and cache misses on
the reference counts 8%. Payloads now share chunks of 256 KiB, which replaced the journal's own pool.

Relaying every journal write added 10 µs at depth 1 (51 and 61 µs). Relaying none saturated the fleet load at 143,000 and 122,000 writes/s,
against 196,000 and 142,000. A batch of one or two blocks is now written directly, and batches grow by themselves when the store is busy.

No gain could be seen from pause instructions between polls, from flusher steps of a quarter of the size, or from smaller
portions of tmpfs writes. Commit bc0a659 has these as environment switches, with the others.

## What limits it now

- **The fleet load:** the machine. `bench/run` gave 75,095, 87,588 and 68,085 writes/s at a p99 of 1 ms, against 29,554, 32,493 and 24,652
  for release 0.1. Single steps held that p99 at 100,000 only while the host withheld no CPU time. At 100,000 writes/s, three nodes, four gateways and the client keep 30 vCPUs busy. Above
  that, runnable threads wait for a core for milliseconds. The hottest volume has 5% of the load at depth 8, so its backlog grows
  without bound once the mean latency passes about 0.6 ms.
- **Deep and large writes:** the device loop. Writes to one tmpfs file hold its inode lock, and a block is written twice, at 4.5 µs
  in all. Shards of one file would share that lock. A mapping would avoid it, and would help [only tmpfs](copy-limit.md).
- **Deep reads:** the store's thread, which still reads and verifies each block, at 4 µs.

Two regressions are left ([the figures](measurements/development-builds.md#other-rows)). The pool splits whenever rounds are long, which deep queues always
make them, so such loads take several times the cores for little gain. And the device loop serves journal writes first, so the flusher apparently falls behind until
the throttle acts. Peak memory then reached 2.3 GiB with a 2 GiB journal. Why it exceeds the unflushed data is not known. The allocator's arenas, one for each
thread that has run a network loop, are the first suspect.

Not tried: datagrams, registered buffers, smaller journal headers, reads on the network loops, and edge-triggered epoll.
