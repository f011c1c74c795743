# After a loss of etcd, a forced recovery discards three intact replicas that it does not mention

Status: fixed

Found by a model that tested the store.

**Symptom.** All three replicas of a volume have moved, and a node that was down meanwhile still has its former one. etcd loses its data while
the three present nodes are stopped. `catalog rebuild` reports `no_quorum`, and advises `force-recover`. That command needs no
`--client-stopped`, and lists only two missing replicas as discarded. When the present nodes start, the controller deletes their three intact
replicas. The volume keeps the former member's content.

**Cause.** [The check for silent members](recovery_discards_silent_members.md), `DescribeSilentQuorum`, counts registered nodes and the
record's members. A stopped node is not registered in an empty etcd, and the rebuilt record has the former layout, whose stores all answer.

**First fix.** The command guessed at a move from a store that lacked its replica, or that etcd had never recorded. After a restore and two
replaced disks, neither sign was left.

**Fix.** A change of the set of nodes opens a [catalog epoch](../catalog-epoch.md), which holds a digest of their names. The stores that have seen it
keep the catalog unconfirmed until those nodes have registered again, and `force-recover` refuses meanwhile.

If the operator gives the nodes up, or no witness runs, the recovery proceeds from the content that its plan states. The plan's replicas are
recorded, and the controller never collects another complete one. `status` reports it, and `force-recover --from` can choose it.

**Tests.** `tests/cluster/test_recovery_after_etcd_loss.py`, `test_recovery_beside_stopped_former_member.py`,
`test_replicas_that_a_mistaken_recovery_did_not_list_are_kept` and `CatalogEpochTest.LossOfEtcdWaitsForNodesThatItNoLongerLists`.
