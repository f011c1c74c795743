# Delaying the third copy

## Problem

Under the fleet load, a connection has one request at a time, and the TCP stack takes most of the CPU time. A write is three
exchanges, and a read two. The third copy is on nobody's critical path.

## Options

| Option | Exchanges for a write and its 0.43 reads | |
|---|--:|---|
| Send every copy at once | 3.86 | Release 0.1. |
| Send it, and delay only its acknowledgement | about 3.4 | Not built. It needs a new wire field, and keeps the larger half of the cost. |
| **Delay the copy by up to 4 ms, and let a read's confirmation request carry it** | 3.06 | Chosen. Only the writer changes. |

The quorum is then the slower of two members instead of the second of three. So the copy leaves when the quorum has taken 1.5 times its mean
latency, and the late member becomes the delayed one. A dead node thus delays one write of each volume by that much. Volumes start with
different members, and a node that is slow because it has too many direct copies sheds them in the same way.

Three cases are excluded. A volume with fewer than 250 writes/s would gain no batch and pay two wake-ups. Neither would
one whose writes take over 2 ms (see below). A member that the writer is pacing
gets its entries at once, because new ones wait for its acknowledgements.

## Measurements

Single steps, as in [device-threads.md](device-threads.md#problem). Each pair is from one VM, without and then with the delay.

| | Without | With |
|---|--:|--:|
| TCP segments a write at 100,000 writes/s | 8.1, 8.0 | 7.0, 7.0 |
| The same at 25,000 writes/s | 8.6, 8.7 | 8.0, 8.0 |
| The same at depth 1 | 6.2 | 4.2 |
| p99 at 100,000 writes/s, ms | 1.12, 2.62 | 0.80, 3.33 |
| p99 at 70,000 writes/s, ms | 0.63, 3.56 | 0.63, 2.65 |
| Closed loop, two threads a gateway, writes/s | 140,000 | 152,000, 159,000 |
| Closed loop, three threads a gateway | 177,000, 148,000, 170,000 | 150,000, 193,000, 186,000 |
| Closed loop from 200 gateway processes | 58,000 | 54,000 |

It saves 13% of the packets, not the computed 21%, because some quorums are late and the least busy volumes are excluded. On loopback,
its effect on the tail is within the noise, and the closed loop was faster in most pairs.

On [separate machines](separate-machines.md#several-threads-for-a-store), where a write takes 2 to 14 ms, the first version did harm. Under the
fleet load it saved no packets, and its median latency was higher in three rounds of three. At depth 1 it saved a sixth of the replies, and
raised the p99 from 5.1, 3.6 and 3.2 ms to 5.3, 5.9 and 4.0. The limit of 2 ms followed, and has not been measured there. No real network
with a round trip below 1 ms was available, so a gain outside loopback is not shown.
