# Rebuilding volume records from the stores

## Problem

etcd can lose its data, and its tombstones with it. Each replica has a layout, but so does a replica
of a deleted volume on a node that was down, possibly under a name that has been reused, and so does a
member that was replaced and not yet deleted.

## Decisions

**A command, not the controller.** Just after the loss, nodes are still registering. A record whose
store no node lists yet would have that member replaced at once, for every volume.

**The highest generation wins, if a quorum of its members knows none higher.** Every layout is
committed on a quorum that intersects the previous one, so such a quorum proves that no later layout has
taken effect. A deletion removes replicas until no quorum is left before it removes the record, so the
same rule excludes deleted volumes. Suspect replicas prove nothing and do not count.

**An absent store skips 1,000 generations.** It may hold an uncommitted layout with the next generation,
which the controller would otherwise assign to a different layout. With every member's store answering,
the layout is restored unchanged, and no writer attaches again.

**Two intact volumes of one name are left to the operator.** Ids are random and generations are per
volume, so nothing orders them. Preferring the attached one was considered; a client that stayed attached
through `delete --ignore-unreachable` makes it the deleted one.

**Tombstones are trimmed** after a day, when every registered store answers and none has the volume.
Only a disk image restored later can still bring a replica back. That leaks space, which is the safe
direction, and the rebuild command can give it a record to delete.
