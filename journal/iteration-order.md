# Replies before background work

**Problem.** Beside a bulk writer, a quiet volume's p99 was 2.5 times its p99 alone, against a target of 2.

An iteration ran its timers and then sent. Flush rounds resume from timers, so a reply waited for the
rest of one portion of flushing, and then for all of the next. On tmpfs a portion was up to six times
the bytes journaled in an iteration.

## Options

Three alternating runs of 2 s on an idle 32-core VM. Each row adds to the one above it, except that the
last two are alternatives. The quiet volume's p99 alone was 1.22, 1.13 and 1.25 ms.

| Change | Quiet p99, ms | One volume at depth 16: thousands of writes/s (p99, ms) | 1 MiB sequential, MiB/s |
|---|--:|--:|--:|
| None | 3.69, 3.08, 2.06 | 106, 91, 96 (0.37, 0.49, 0.47) | |
| Send, and then run the timers | 3.46, 2.83, 1.75 | 108, 99, 94 (0.29, 0.31, 0.35) | 908, 844, 940 |
| Portions of twice the journaled bytes | 2.56, 3.52, 1.40 | 125, 119, 115 (0.22, 0.23, 0.23) | 918, 910, 970 |
| Gateway threads split at any wait above 20 µs | 1.80, 2.10, 1.84 | | |
| A stream sends 256 KiB an iteration, not 2 MiB | 1.54, 1.83, 1.48 | | 719, 824, 731 |

Eight volumes at depth 32 did not change outside the noise.

The first guess was that the store's copies alone caused the tail. But making them cheap with a mapping
left the p99 at 1.70 to 1.86 ms, against 1.65 to 3.26. The gateway matters as much: whenever the two
volumes share a thread, the quiet one waits for three sends of up to 2 MiB. The store changes turned out
to help another load most, which is one QEMU disk over NBD.

Portions of only the journaled bytes cut sequential writes from 1,000 to 1,142 MiB/s to 778 to 888.

The send limit trades against large reads. On a slower VM, with the
[later split rule](gateway-threads.md#how-many-threads):

| Limit | Quiet p99, ms | 1 MiB sequential reads, MiB/s |
|---|--:|--:|
| 2 MiB | 1.79, 1.70, 1.65 | 3,171, 3,188, 2,928 |
| 512 KiB | 1.28, 1.70, 0.99 | 2,655, 2,345, 2,230 |
| 256 KiB | 2.61, 2.21, 2.20 | 2,412, 1,405, 1,569 |

## Decision

An iteration sends before it runs timers, a portion is twice the journaled bytes, and a stream sends at
most 1 MiB an iteration, which lies between the two better limits.
