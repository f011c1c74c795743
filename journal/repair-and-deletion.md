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
