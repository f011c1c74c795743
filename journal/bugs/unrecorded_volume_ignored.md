# The node commands and `status` overlooked replicas without a record

Status: fixed

Other scripts: `drain_ignores_unrecorded_volumes`, `rebuild_exits_0_with_silent_stores`.

**Found by** models that tested upgrades, and backup and restore.

**Symptom.** After a restore of etcd, `status` was `ok`, and `safe-to-stop`, `drain --wait` and `node remove` approved the nodes that held a running volume's
only copies. `catalog rebuild` exited 0 although the stores of such a volume had not answered.

**Cause.** All of them counted only the members of etcd's records, although the same survey listed the replicas.

**Fix.** `FindUnrecordedReplicas` compares the survey with the records and tombstones, and reads those again to rule out a concurrent command. A replica that has no
record, or is ahead of it, degrades `status` and blocks the three commands for its node. So does its layout for the nodes that it lists, which covers a stopped node.
`catalog rebuild` names the silent stores and exits 1.

**Cost.** The remnant of a deleted volume whose tombstone was lost blocks its node until it is restored by id and deleted. A script that runs `catalog rebuild` beside a dead
node needs `--ignore-absent-stores`. If every holder of an unrecorded volume is stopped, nothing can show it, and `node remove` accepts them.

**Tests.** `CatalogRebuildTest.NodesAndStatusAccountForAVolumeWithoutARecord`, `OutdatedRecordTest.NodesThatOnlyALaterLayoutListsAreNotSafeToStop`, and
`test_rebuild_fails_while_stores_do_not_answer`.
