# `drain` and `node remove` overlook a store that could not be opened

Status: fixed

Found by a model that tested the operator's tools.

**Symptom.** A node with two stores starts while one is missing, as when its file system is not mounted. `node drain --wait` at once prints
"no replica is left", and `node remove` succeeds. Nothing was copied, and the intact disk holds a replica without which a volume has no
quorum. `status` calls the disk "replaced or removed".

**Cause.** The node registers the failed store with id 0, which `Topology` skips. `ObserveMember` then gives its members no node name, and
`node_admin.cc` finds a node's replicas by that name.

**Fix.** The `node` commands attribute a lost member to the node that lists an unopened store at its address. `status` still calls that member lost.

**Test.** `test_drain_and_remove_count_the_replicas_of_an_unopened_store`.
