# Repairs that end at any size

## What counts as progress

The controller drops a new replica that shows no progress for 60 s, so that one bad store cannot hold a volume on two copies. It saw only copied blocks, and
dropped healthy replicas during [long listings](bugs/large_volume_is_never_replaced.md) and [imports of snapshots](bugs/snapshot_import_counts_as_stall.md).

| Option | Result |
|---|---|
| A timeout that grows with the volume | Rejected. The time depends on the load and the disks, and a stalled store would hold a large volume for hours. |
| Count every request of the resync | Rejected. A store without space lists the same blocks every 5 s, and would never be given up. |
| Count only steps beyond the furthest one so far | Rejected. After one failed request, a listing of minutes starts again and shows no progress. |
| Copy each page as it is listed | Not built. The source's record of changes grows meanwhile, and holes must be discarded first on a full store. |
| Count every step, until three attempts in a row have failed without getting further | Chosen. |

A failed request still starts the listing again from the saved cursor.

A simulated listing of 10,000 extents took 50 s of real time and only 15 s of simulated time, so the tests check the replica's count and the controller's use of it separately.

## The work of a scheduling pass

Whether a repair's best target has a free slot is known only after all stores have been ranked. With 24,000 repairs and few eligible targets, each pass
[ranked them all](bugs/repair_queue_starves_controller.md).

| Option | Result |
|---|---|
| Remember which sets of racks are busy | Rejected. The best target also depends on the size, the class and the peers' nodes, so the scheduler would need a second copy of the placement rules. |
| Yield within a pass | Rejected. The lease would survive, but the passes would still take the whole core. |
| Renew the lease on another thread | Rejected. It hides a leader that makes no progress. |
| At most 64 placements a pass, and a delay that grows with the pass's work | Chosen. A pass starts at the head again whenever a slot has become free, so the most endangered volumes stay first. |

## Timeouts across leaders

Standby controllers could time outages too, but then every controller surveys every store, and a restart of all of them still loses the timers. So the leader
[writes the ages to etcd](bugs/new_leader_suspends_rebuild.md).
