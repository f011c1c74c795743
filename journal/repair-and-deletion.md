# How the controller replaces and deletes replicas

## Problem

The controller takes the only destructive decisions in the system. It may crash at any step, two may
believe that they lead, its view may be stale, and etcd may come back empty or from a backup.

These options were weighed by counterexample. None was a matter of speed.

## Replacement has no stored state

The record holds the layout and nothing about why it changed. `PlanRepair` derives the next step
from the layout and from what the members report now, and every step is a compare-and-swap. A new
leader continues where the last stopped, and the plan is tested as a table.

Recording which voter a learner replaces was the alternative. It goes wrong when that voter returns
and another is lost. Choosing at the joint step handles both: the learner replaces whichever voter
is then lost, or is dropped.

A learner is created by exactly one request. Retrying looks harmless, since the request is
idempotent, but a delayed retry could reach a disk that was restored from an old copy and bring
back, empty, a replica that has since voted. A learner that is missing is dropped, and the next one
has a new id. Volume creation follows the same rule.

Generation 1 counts as committed. Otherwise every new volume would get a maintenance writer.

## Deletion needs positive evidence

| Rule considered | Counterexample |
|---|---|
| Delete a replica that no record lists | etcd loses its data, and the controller erases the cluster |
| The same, but only if etcd has the cluster's id | etcd is restored from last night's backup, and today's volumes are erased |
| A list of replicas to delete, emptied as they go | a delayed creation, or a disk restored from an old copy, leaks a replica for good |
| A tombstone per deleted volume id | chosen; it costs one small key per deleted volume until it is [trimmed](catalog-rebuild.md) |

A removed member is deleted only when the layout without it is committed and has three current
replicas. The request carries the record's generation, so a store refuses a controller with a stale
cache. A member that knows a newer generation than etcd does proves a restored backup, and the
record is rewritten from it.

That proof needs the member to answer. [layout-forks.md](layout-forks.md) covers the case where it does not.

## Outages

A node counts as down when its store does not answer, not when its lease ends, so a partition from
etcd starts nothing. When more than two nodes and a fifth of the cluster are down, the timeout is six
times as long. Suspending replacement altogether would never heal a cluster that has really lost
them. Keeping the timers running would start a storm at the worst moment, when the first nodes
return and quorums reappear, so every return restarts them.

Repairs hold a slot on each node involved. The first version kept a running volume in the queue; a
repair that stalled gave up its slots and took them again at once, and nothing else on those nodes
was ever repaired. A test with stores that never finish a resync found it.

## Health and verification under load

A replica that was paused reports that it follows the writer until it notices otherwise, and logs
sampled at different moments never match under load. So `status` takes the highest commit seq of its
first survey, and counts a follower as current only once it has reached that seq.

`verify` would be exact if all three replicas answered at one commit seq, which under continuous
writes they never do. It re-reads a differing block at the highest seq seen. A write that one replica
has shown must appear on the others in the next round, so a block that has not matched after 32
rounds is different, unless it changed on all three, which only the live log can cause.

Two samples at one commit seq used to be conclusive. A random run showed a replica that was behind
repairing a damaged block with a peer's newer version, so such a mismatch must now repeat in the next
round, with no replica reporting a higher seq.

## A suspect replica on a full store

In a three-node cluster the replacement of a suspect replica goes to the same store, which may have
no room for a second reservation. Deleting the suspect replica first, while both other voters were
current, was built (commit 8739bd4) and taken out again: it is the only copy left if those two fail
during the rebuild, and nothing may be deleted before its replacement is complete. A suspect replica
reserves only the extents that it has, which is enough unless its data leaves no room for the volume.

Then the learner is built in the suspect replica's blocks, as a last resort and only while both other
voters are current and undamaged. The store gives the log a new replica id, keeps its committed prefix,
and marks it for a resync from seq 0, so it votes for nothing that the old id promised. Every block is
compared by hash, and one is overwritten only by a newer committed version, as in any resync. Until that
ends the copy mixes two points in time, so `force-recover` cannot use it. Keeping the old copy whole
would take copy-on-write extents and spare space for every difference, which is what this store lacks.

The store, not the request, selects the replica to reuse. The first design named the suspect member, and
a seeded learner that was then dropped, or rolled back to its old id, would have held the space for good.

## The rules in release 0.4

### Volume states

| State | Attachable | If the command is interrupted |
|---|---|---|
| `creating` | no | The next `create` of the name takes over after 3 s. The controller removes it after 60 s. Both check the record first, and activate the volume instead if a replica has been used. |
| `active` | yes | |
| `deleting` | no | The next `delete` finishes it, or the controller after 60 s. |
| `recovering` | no | Run `force-recover` again. If the new replicas already form a quorum, it only activates the volume. |

### Deletion

Any record may be from a backup, so `delete`, `import`, `create` and the controller check a record against the stores
before they remove it:

| The stores show | Result |
|---|---|
| A replica with a later layout, or a used replica of a `creating` record | The record is rewritten from it and becomes `active`. A command starts again with that record. |
| A quorum of its members with no other layout | The record is current. |
| No such quorum | Every store is asked for the volume id. If stores of two nodes do not answer, only `delete --ignore-unreachable` goes on. |

A deletion then has two phases. First the replicas durably refuse writers, which each declines while a client or a VM
has it. If a quorum is left for that client, the next generation cancels the deletion, and nothing was removed. Otherwise the
tombstone is written and copied to stores, and the replicas are deleted. Below format version 3, the first phase deletes the replicas
that agree, so a canceled deletion can cost replicas.

### Repair

| Condition | Action |
|---|---|
| A detached volume has a lagging replica, an uncommitted tail or an uncommitted layout | A maintenance writer attaches until the replicas are current. It yields to any client. |
| A replica has diverged | It is kept until its node is drained. |
| A replica is suspect or missing, or its store has failed or is no longer listed by any node | It is replaced at once. |
| A store has not answered for 10 minutes, not counting a maintenance | Its replicas are replaced. Those of a draining node are replaced at once. |
| More than two nodes, and more than a fifth of all, do not answer | That timeout is six times as long, and restarts whenever a node returns. |
| A store fails again, and a replica has been behind for 10 minutes more than it has been current | That replica is unreliable, and is replaced. |
| A replica has been too slow for 10 minutes | It is replaced on another node. |
| A `detach` was interrupted, or a handover has ended and its destination VM has the volume or is gone | The grants are settled. |
| A store answers at a new address, and its node has a lease | The layouts are updated. |
| A replica has a newer layout than etcd, and the record lists it, a writer has used that layout, or the volume is unavailable. It is not one that a forced recovery has discarded | The record is rewritten from it, and keeps its name. |
| A replica has another layout of the record's generation, or is a learner of an undone layout | The record gets the next generation. Such a learner is then deleted. |
| A replica has an earlier layout with a larger size, and so refuses the record's | The record gets that size. If a quorum has the smaller one and lacks the space, the replica is replaced. |
| A replica refuses writers for a deletion that etcd has lost | The record gets the next generation. |
| A replica's volume has a tombstone | It is deleted. If one has a later generation than the tombstone, or a later write or a client after etcd had lost the tombstone, all are kept and the tombstone is removed. |
| A replica's volume has neither a record nor a tombstone | It is kept. |

A replacement adds a learner, waits until it is current, commits a joint layout, commits the new
voters, and then deletes the old replica. It needs a quorum, and a store with room for the whole
volume on a node that holds neither of the other two replicas. It uses the old replica's node when no
other is as suitable; the old replica keeps its data until the end, and a suspect one reserves only the
space that this data takes. If no store has room even so, and the other two replicas are current and
undamaged, the learner takes over the suspect replica's blocks and overwrites only those that differ.
Under the same conditions, a former member that holds the space is deleted.
Otherwise the volume stays degraded and the controller logs why. A learner is dropped if it does
not answer for 30 s, or if the voter that it was to replace returns and is not unreliable. If the new replica fails during the joint
layout and the old one is in a better condition, they swap roles, and the new one leaves once that layout
has committed. A store that refuses a learner for lack of space is not asked again for 5 minutes, unless it
frees a reservation.

A node takes part in at most 8 repairs at once, and the volumes with the fewest current replicas go
first. A repair that makes no progress for 60 s gives way to others, and failed repairs take turns. Its learner is then dropped if a quorum is current and
undamaged and another node has room, unless it is queued behind another resync.

The controller surveys every store each second. Above 1,000 volumes it waits one second per 1,000
volumes, or per 20,000 during the 15 s after a node registers or loses its lease. It also surveys
when a store's timeout expires. Above 16,000 volumes it asks every store for its faulty replicas each 8 s in between, and surveys when
the answer changes.

### Slow replicas

A replica that is too slow for its volume's write rate is replaced when
its overruns span `node_down_timeout_seconds`. A resync that is merely long has no overruns. The
replacement takes a repair slot, and starts only if:

- the other two replicas are current, and the replica's node is not in maintenance;
- another node answers, has room, and is not slow, full, draining or in maintenance;
- at most two nodes, or a fifth of all, have a replica that is too slow or had one past the timeout in
  the last hour. More indicate an overload, which copying would raise.

On a draining node, neither the timeout nor the last condition applies. A learner that is too slow is
dropped after the same timeout, under the last two conditions.

A node is *slow* for 24 hours after it last had a replica past the timeout, or until that store is
formatted or removed. Balancing and separation move nothing to it, and repairs and drains prefer other
nodes whose racks are as suitable. Its replicas that keep up stay, and it still gets new volumes.
A new leader does not know the slow nodes, and a node's restart clears its overruns.

### Flapping nodes

From its first outage on, a replica has a *deficit*: the time for which it has not been current, less the time for which it has. It is *unreliable* once
the deficit reaches `node_down_timeout_seconds` in a further outage. Its replacement starts while it is unreachable, like that of a lost replica, and continues
if it returns, unless it stays current until the deficit is zero. For an hour afterwards, or six timeouts, placement treats its node as slow.

- One outage, however long the resync after it, makes no replica unreliable.
- A maintenance or a mass outage clears the deficits. So does a change of the leader.
- While more than two nodes, and more than a fifth of all, are flapping, the timeout is six times as long.

### Limits

- Balancing never moves a replica to another class. It assumes that the stores of a class are equally fast, and that all blocks cost the same.
- Data moves off a filling store only to one that can reserve the volume's size, and not during a rebuild. Writes that are faster than the copies can still fill the store.
- `status` samples up to 256 volumes again if their layout is changing, for at least 250 ms. A change
  that takes longer shows as `degraded`.
- A drain copies at most `max_moves_per_node` replicas at a time, however large the cluster is.
- While a learner is built in a suspect replica's blocks, `force-recover` cannot use that copy.
- If no layout of a conflicting generation has a quorum, the volume can be unavailable
  until its other members answer, or until `force-recover` (known issue).
- If etcd and the leader both restart, a maintenance lasts up to 5 minutes longer, plus their outage.
- Outage timers and the age of tombstones start again with each new leader.
- A replica that reappears on an old disk image after its tombstone was trimmed is kept, until
  `catalog rebuild` gives it a record that can be deleted.
