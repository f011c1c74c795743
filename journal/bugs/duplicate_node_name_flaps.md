# Two nodes run under one name without an error

Status: fixed

Found by a model that tested upgrades and node management.

**Symptom.** Two machines with one node's directory can both keep running, unreported, and its replicas are
replaced. After the original restarts once, both run and overwrite the node's record in turn.

**Cause.** `CheckNodeName` accepts a record with a common advertised address, even under another live lease.

**Fix.** Before a running node overwrites a record that has one of its addresses, it asks the stores that it would unlist. If one answers,
the address belongs to the other node, and it exits. During a maintenance, a store counts as lost only once its successor at that address
has answered, which a duplicate's never does.

A process id in the live key, as gateways have, would keep whichever node registered first. That can be the duplicate.

**Cost.** One more read of etcd before a node writes its record. Outside a maintenance, a duplicate that registers while the original is down
still starts a replacement, as a blank disk does.

**Tests.** `test_blank_duplicate_that_registers_during_a_restart_exits` and `UnlistedStoreTest`.
