# The CPU time of an idle fleet

## Problem

With 600 nodes on one machine and 40,000 attached volumes that did no I/O, the servers used 4.1 cores.
The suspect was the controller's periodic survey of all 120,000 replicas. That guess was wrong: the
controller used 0.02 cores. A profile of 100 idle nodes showed context switches and `sendmsg`: each
node woke 71 times a second, for 55 µs each, to exchange heartbeats on 32 connections. An idle volume
sends nothing, so the cost follows the number of connections.

## Options

Figures are from `bench/fleet --nodes 600`. The first two versions ran on a busy machine, and the last
on a quiet one, so part of the gain is the machine's.

| Heartbeats | Messages per connection and second | Connections | Node and gateway cores |
|---|--:|--:|--:|
| Each side has its own timer, once a second | 2 | | not measured at this size |
| Timers expire in eight slots a second, and either side answers at once | 2 | 19,200 | 3.8 |
| Only the client starts, every 2 s; a store's timers expire together | 1 | 38,400 | 1.7 to 1.9 |

The second version was meant to settle on one initiator per connection, but a system call trace showed
stores starting about half of the exchanges, which wakes them twice. The third names the initiator.
An idle client could already be silent for 2 s, so the margin to the 5 s timeout is unchanged on its
side. A store that receives messages and answers none may now be silent for 3 s.

| Not built | Why |
|---|---|
| One slot a second | A gateway loop would send to 600 stores in one iteration, and delay its requests by that long. |
| A longer period for idle connections | The silence timeout is also the time after which a dead gateway's volumes can be attached elsewhere. |
| TCP keepalive, which needs no wakeup | It does not detect a paused gateway, which would own its volumes forever. |
| Stores report a digest of their replicas' state, and the controller surveys only after a change | Polling the digests needs 600 more open connections, whose heartbeats cost about what the paced survey does. It would shorten the detection of a fault that no lease announces, now up to 40 s. |

What remains is about 0.2% of a core per node.
