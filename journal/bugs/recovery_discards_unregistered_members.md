# After a loss of etcd, a forced recovery discards three intact replicas that it does not mention

Status: partly fixed

Found by a model that tested the store.

**Symptom.** All three replicas of a volume have moved, and a node that was down meanwhile still has its former one. etcd loses its data while
the three present nodes are stopped. `catalog rebuild` reports `no_quorum`, and advises `force-recover`. That command needs no
`--client-stopped`, and lists only two missing replicas as discarded. When the present nodes start, the controller deletes their three intact
replicas. The volume keeps the former member's content.

**Cause.** [The check for silent members](recovery_discards_silent_members.md), `DescribeSilentQuorum`, counts registered nodes and the
record's members. A stopped node is not registered in an empty etcd, and the rebuilt record has the former layout, whose stores all answer.

**Fix.** A store that has kept its id and lacks its replica indicates a move, and not a lost disk. If one does, and a quorum of the members shows
no replica, the command advises starting every node and needs `--client-stopped`, as for silent members.

The same applies if a former member's disk was replaced before etcd lost its data. Every store that has run leaves a publisher key, so a
member's store without one shows that etcd is newer than the layout.

**Cost.** The flag is also needed after an old disk image has removed a replica, and after two disks and etcd were lost together.

**What remains.** etcd is restored from a backup that is older than the present members' nodes, one former member's disk was replaced, and another's
is replaced or down. etcd and every store that answers then look as they do after a plain loss of two disks. The command needs no flag, and the writes
since the move are lost. Requiring the flag for every such recovery would break the procedure of release 0.2. Every plan states that it discards the
replicas of unregistered nodes, which is only a warning.
A model that tested the fix found the same after a loss of etcd, if the disks are replaced after their stores have left publisher keys in the new etcd.

**Test.** `tests/cluster/test_recovery_after_etcd_loss.py`. Its cases with replaced disks and a `restore` or an `earlier_loss` are expected to fail.
`test_recovery_beside_stopped_former_member.py` has a loss of etcd with one replaced disk, which another model that tested the store found.
