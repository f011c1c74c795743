# After a loss of etcd, an unreachable node's store counts as a lost disk

Status: fixed

Found by a model that tested the operator's tools.

**Symptom.** Two of a volume's nodes cannot reach etcd after it has lost its data. After `catalog rebuild ID`, `status` reports
their disks as replaced or removed, and advises `force-recover`. That succeeds without `--client-stopped`, and `delete` without
`--ignore-unreachable`, while those nodes still acknowledge a client's writes.

**Cause.** `ObserveMember` gives `kStoreLost` to every store that no node record lists. `DescribeUnfencedQuorum`, `CheckDeletable`
and `ListSilentNodes` assume that such a store cannot return.

**Fix.** Unless a node lists another store at its address, such a member counts as one that may return (`MayReturn`), and `status` says
that its node may not have registered.

**Cost.** The options are also needed if the lost disks' successors have other addresses.

**Test.** `test_unregistered_nodes.py`.
