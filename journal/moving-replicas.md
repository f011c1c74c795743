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

`fstrim` on a full store [came later](full-store-discards.md).

## The rules in release 0.4

### Placement

Replicas go to stores of their volume's class, on distinct nodes, then to distinct racks, then to the stores with the smallest reserved
fraction. A store counts as up to 4% fuller according to the blocks that it has read and written in the
last minutes. Draining nodes get no new volumes, and nodes in maintenance are avoided. A replacement
prefers the nodes with the fewest repairs, so a lost node is rebuilt by many at once, and uses a
draining node only if no other has room. A store whose writes wait for space is chosen last of all.

A volume reserves its full size on each store, when it is created and when it grows. If that does not
fit, `create` and `resize` fail and state how much does. `resize` reserves the space before it records the size. If it is
interrupted in between, that reservation lasts until the volume's next change or the node's restart.

A copy of a replica also needs the reservation of its snapshots. It goes to an overcommitted store only if its data leaves 5% of the store free. New volumes and moves count a
suspect replica at its full size, which `force-recover` needs if that replica is the survivor.

### Moves

A move replaces an intact replica, with the same steps. The record names the replica and the reason.

| Reason | Condition |
|---|---|
| `drain` | Its node or its store is draining. |
| `class` | Its store is not of its volume's device class. |
| `separate` | It shares a node with another replica of its volume, or a rack while a rack without one has room. |
| `balance` | A store's reserved fraction is more than 5% of its class's mean away from that mean. Moves continue until all stores are within 2%, or no move leaves its target at most as full as its source. None adds a shared rack. |
| `balance` | An overcommitted store is more than 60% allocated, and another would stay 10 points below it after taking a replica. The replica with the most data goes first. These moves do not wait for the 60 s below, and no other balancing move brings a store into that state. |
| `balance` | A store's volumes keep it more than half busy, and their blocks per second are 25% above its class's mean. Both are averages over five minutes. The replica with the most load for its data goes first, to a store that stays 12% below that load. |
| `manual` | `volume move`, or a resize that needs a larger store. |

A move starts only from three current replicas, and the old one leaves only while its successor is
current. The volume's health stays `ok`. An attached writer attaches again at each of the three layout
changes, which delays its requests by a few round trips and journal writes. If another replica is lost
meanwhile, the learner replaces that one instead.

Moves have their own limit, 4 a node, and start only on nodes that take part in no repair. Separation
and balancing wait for 60 s without a change of nodes, an outage, a maintenance, a replacement of a lost
replica, or a change of over 1% in the number of volumes between surveys. Such changes delay them by at most 5 minutes in a row. Such a replacement also
cancels the balancing moves that are still copying.

## Details as of release 0.4

### Draining

```
$ walbd node drain node3 --wait
200 replicas left, 4 being copied (310.5 GiB to go)
...
Drained node3: no replica is left
```

A draining node gets no new volumes, and its replicas move to other nodes, `max_moves_per_node` at a
time. Each volume keeps three current replicas throughout. The replicas of a draining node that does
not answer are replaced at once, like lost ones, and so are those that are
too slow.

`drain` refuses if the other nodes cannot take every replica of every draining node, or only by
putting two replicas of a volume in one rack. `--force` starts it anyway, and moves what fits. Without it, a drain that
has started waits rather than add a shared rack.

A replica waits while another replica of its volume is not current or is on a node in maintenance.
It also waits while a block is unreadable on one replica and intact on no other. The new replica's node logs that block. To give it up, overwrite or discard it.
A replaced one counts until it is deleted, which waits until its volume is healthy.
The progress line then ends with `blocked:` and the cause. With `--json` the fields are `nodes`,
`drained`, `remaining_replica_count`, `moving_replica_count`, `remaining_copy_bytes` (of the moving
replicas) and `blocker`.

The node stays draining, also across restarts, until `node undrain` or `node remove`. `undrain`
abandons the copies in progress. `remove` refuses a node that holds a replica or is running; the lease
of one that crashed lasts another 10 s. A removed node that is started again joins as a new one.

### Draining one disk

```sh
walbd node drain node3 --store 10.0.0.3:7001 --wait
```

`--store` takes the store's address, as `node list` prints it, or its id. The node must have several stores. The rules of a drain apply, and the replicas may also move to the node's other
stores. Then stop the node and replace or remove the disk. The drain belongs to the store's id, so a new disk at the same address is not draining.
`node undrain node3 --store ADDRESS` ends it. Both need format version 4.
