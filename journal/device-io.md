# Device I/O: io_uring for disks, system calls for tmpfs

**Problem.** io_uring hands an operation to a worker thread whenever the file system cannot start it without blocking. That costs
two thread wake-ups, and it was not known which operations are affected.

Figures are from 0.5-second runs on a 32-core AMD EPYC VM (Linux 7.3, virtio disk with a write-back cache and no FUA) that was
also compiling. CPU is that of the whole process, workers included.

## tmpfs

| Operation | io_uring, depth 1 | io_uring, depth 64 | System call on the loop | `memcpy` to a mapping |
|---|---|---|---|---|
| 4 KiB random write: time (CPU), µs | 119 (85) | 2.1 (3.7) | 1.9 | 0.6 |
| 4 KiB random read | 110 (79) | 2.7 (4.3) | 2.4 | |
| 128 KiB durable write | 127 (101) | 27 (35) | 22 | 6.7 |

Every tmpfs operation goes to a worker, so `TmpfsDevice` makes the system calls itself. Reads and durable writes run before the
iteration's replies are sent. Flusher writes run after them, in portions of 64 KiB plus twice the journal bytes written
meanwhile, so that a flush round neither delays replies for long nor falls behind ([iteration-order.md](iteration-order.md)).

A shared mapping is three times faster still, and was rejected. A full tmpfs or a truncated file would raise SIGBUS instead of an
error, SIGKILL could tear a 512-byte sector, and it would improve only a medium that is not durable.
[copy-limit.md](copy-limit.md) measures it in a cluster.

## ext4 with O_DIRECT

| Durable 8 KiB overwrite | Depth 1: latency, µs | Depth 1: CPU, µs | Depth 4: writes/s | Workers |
|---|---|---|---|---|
| `RWF_DSYNC` (chosen) | 293, 261 | 59, 55 | 10,900, 10,400 | none |
| write with a linked `fdatasync` | 407, 389 | 192, 147 | 10,400, 8,400 | 1 to 5 |
| `RWF_DSYNC` forced to a worker | 360, 1,963 | 104, 147 | 11,400, 8,300 | 1 to 3 |
| blocking `pwritev2` with `RWF_DSYNC` | 244 | 83 | | |

| 4 KiB random write, depth 128 | Writes/s | CPU, µs | Workers |
|---|---|---|---|
| overwrite | 83,000, 78,000 | 7 | none |
| into a hole | 31,000 to 53,000 | 34 to 84 | 3 to 15 |
| into a hole, at most 4 workers | 26,000 to 46,000 | 36 to 50 | up to 4 |
| into a hole, at most 1 worker | 22,000 to 38,000 | 35 to 43 | 1 |
| into space reserved with `fallocate` | 40,000 to 62,000 | 16 to 22 | none |

Overwrites, and so the journal, never leave the loop's thread. Limiting the workers did not help writes into holes.
`fallocate` does, and the store calls it for an extent that is in real use ([sparse-files.md](sparse-files.md)).

The ring uses `COOP_TASKRUN` and not `DEFER_TASKRUN`, because the loop sleeps in epoll and not in `io_uring_enter`.

## Opening

The kernel releases a killed process's file lock only when its ring has been torn down, which is after the process has been
reaped. Opening therefore retries the lock for 2 s. That also keeps a write of the old process from landing after recovery.
