# After a loss of etcd, an unreachable node's store counts as a lost disk

Status: open

Found by a model that tested the operator's tools.

**Symptom.** Two of a volume's nodes cannot reach etcd after it has lost its data. After `catalog rebuild ID`, `status` reports
their disks as replaced or removed, and advises `force-recover`. That succeeds without `--client-stopped`, and `delete` without
`--ignore-unreachable`, while those nodes still acknowledge a client's writes.

**Cause.** `ObserveMember` gives `kStoreLost` to every store that no node record lists. `DescribeUnfencedQuorum`, `CheckDeletable`
and `ListSilentNodes` assume that such a store cannot return.

**Fix.** No fix has been tried yet. One option: count a store as lost only if a registered node has its address, or etcd has its holder.

**Test.** `test_unregistered_nodes.py` in `tests/cluster`, which is expected to fail.
