# Moving intact replicas: drains, rebalancing and maintenance

## Problem

Replacement keeps no state: the controller sees which voter is lost. In a move every voter is intact,
so nothing says which one the learner succeeds, and the plan drops a learner that no voter needs.
Moves must also end, stay out of the way of repair, and never leave a volume with fewer copies.

## Where the intent is kept

| Option | Outcome |
|---|---|
| Derive the voter again at the joint step, as repair does | Works for a drain. For balancing the answer depends on all other moves, and a new leader can choose the voter that was to stay. |
| In the layout | Every replica and writer would carry what only the controller reads. |
| In the volume record, written with the learner | Chosen. It is a hint: a lost voter takes precedence, and without it the learner is dropped, which is what happens after a catalog rebuild. |

A drain or a maintenance is a key beside the node's record, because the node rewrites that record at
every start. The maintenance key has a lease. A deadline would have needed a wall clock that the
command and every controller agree on.

The joint step needed two stricter rules. Repair commits the new voters whatever the joining member's
state, since the leaving one is worthless; a move reverts if the joining member has fallen into a
resync. And a move does not enter the joint layout while another voter is down, because the two quorums
would then need all three remaining members.

## Convergence

A balancing move must leave its target at most as full as its source, so the sum of
reserved² / reservable falls, and it may not add a shared rack, so separation never undoes it. The
sizes come from the records, with moves in progress counted as complete. The stores' own figures
include both copies of a moving replica until the old one is deleted, which would make the source look
full and overshoot.

Balancing starts at 5% from the mean and stops at 2%. The weight of load in placement is 4%, below the
first, or rebalancing would undo it. That load used to be the journal's occupancy at one instant, which
is near zero on any store that keeps up; it is now a five-minute average of the blocks read and written.

The first version started moves in the middle of a bulk creation, when a survey saw a few dozen
volumes. A change of over 1% in the volume count now restarts the delay.

| 600 nodes in racks of 20, 40,000 volumes, records only, load average 86 | Planning, 3 runs |
|---|---|
| Even | 29 to 34 ms |
| A rack of 20 added: one batch of 1,024 moves | 40 to 42 ms |
| Racks of 250, 250 and 100, which cannot be even | 32 to 33 ms |

The added rack took 3,800 moves, about the 3,871 replicas of its share, and left 190 to 194 replicas on
each store. The third row is why a store tries at most 16 random volumes: trying all against every
target is about 16 million checks that all fail.

## Not competing with repair

Moves have their own slots, start only on nodes without a repair, and a rebuild cancels the balancing
moves that are copying, since a copy in progress cannot be paused from the controller. A repair that has
failed does not count: it may be waiting for the space that balancing would free.

## Choosing the target when a repair starts

A repair used to take slots on its two sources and choose a target after its first round trip. By
then the queue had filled every node's slots with sources, so many found no target and waited for the
next survey. The scheduler now chooses the target together with the slots, and prefers the least busy
node to the emptiest, which would take eight copies through one bandwidth limit.

| Nodes (simulator, 12 replicas of 1 MiB on each, copies limited to 0.5 MiB/s a store) | 4 | 6 | 12 | 24 |
|---|---|---|---|---|
| Seconds to restore a lost node's replicas, 3 seeds | 7.2 | 7.1 | 3.1 to 5.1 | 1.1 |

It stops falling when each lost replica has its own target.

## What a move costs a client

Five nodes on tmpfs, ten volumes of 128 MiB, 10,000 writes/s in an open loop, and one node drained
during each 5 s run, which took 2.9 to 4.0 s. The machine was overloaded (load average 139 on 32 cores).

| 3 runs each, alternately | p99 | Longest time without a reply |
|---|---|---|
| No move | 11 to 14 ms | 30 to 46 ms |
| Drain | 16 to 28 ms | 32 to 54 ms |

## Placement by use

| Failure | Design | Rejected |
|---|---|---|
| No command moved one replica | The command adds the learner, and the controller takes the other steps. Its errors are thus immediate. A controller drops a learner that it finds before the store has created it, so the command tries three times. | A request in the volume's record: one more state to restore and to expire. |
| One disk could not be drained | A draining key for the store's id. `Topology` merges it into the store's mode, so no policy changed. | A key for the address, which would drain the disk that replaces it. |
| A resize failed beside empty large stores | It plans a move for each replica that lacks room, and starts them only if all have a target. | |
| Three overcommitted stores filled while three stayed empty | Above 60% allocated, the replica with the most data moves to a store that stays 10 points lower. | One score from reserved and allocated space: the moves of the two could undo each other. |
| A rebuild put a database on a slow disk | The class is in the layout's settings, so a catalog rebuild keeps it. A repair waits for room in the class. A volume without a class may use any store. | A default class for such volumes: labelling every disk of a running cluster would leave them with no store for a repair. |
| Busy volumes shared three stores | Each replica reports its blocks per second, and each store its utilization. A store is judged by the rates of the volumes that the records give it, at its class's mean cost for a block. | A store's own utilization: its five-minute average lags behind a move, so too much would leave. Rates alone: a nearly idle cluster would copy data for no gain. |
| Steady creation and deletion postponed balancing for good | They postpone it for at most five delays in a row. | |
| Nine simultaneous creations failed where ten fit (one of four simulated seeds) | In a nearly full cluster they take turns under an etcd lease. | Retries: creations that chose from one survey can leave the free space on two nodes. |

The first version of the fourth row moved nothing in its test. It ignored the 27 MiB that each replica reserves besides its size, so a store with six volumes of 160 MiB in 984 MiB
did not count as overcommitted, and filled up.

Balancing by load ran on six nodes with 20 replicas each, of which three had all 20 busy volumes. At 35% utilization nothing moved in ten minutes.
At 88% the first move started after six minutes, and two minutes later each store had 9 to 11 busy replicas and again 20 in all. No read was wrong, and the longest
stall on the loaded machine was 193 ms. That is more moves than the threshold needs, which is 12 a store. A probable cause is that a new replica's average
starts at zero, so a volume whose three replicas have all moved looks idle for some minutes. The client limited the rate, which did not change.

Not done: `fstrim` on a full store ([open](bugs/overcommit_full.md)).
