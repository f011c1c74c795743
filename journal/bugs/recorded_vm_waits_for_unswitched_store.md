# A recorded VM cannot reconnect beside a store of version 1 and a node that is down

Status: fixed

The bug needed a running cluster or a serving store below format version 3, which [no longer exist](../rolling-upgrade-floor.md).
The code and the tests that this file names were deleted with them.

Found by a model that tested [the fix that lets an unrecorded VM reconnect](writer_beside_unrecorded_vm.md). The bug is older than that fix.

**Symptom.** One store stays at version 1 after the switch from 0.1, because its file system is full. The other two record a VM's attachment.
One of their nodes stops, and the VM's gateway restarts. The VM's requests wait, on vhost-user and on NBD, until the full store has space.
If the node returns with a new disk, they still wait, and the replacement had not completed after 20 s. A VM without a record reconnects at once.

**Cause, by reading.** Each new epoch adopts the ownership record, and [commits only when two stores have saved it](unrecorded_vm_after_switch.md).
The store of version 1 cannot.

**Why it is open.** No fix has been tried. An epoch that leaves the record unchanged might not need to save it again.

**Test.** `test_recorded_vm_reconnects_with_one_node_down` in `tests/cluster/test_gateway_restart_beside_unswitched_stores.py` is expected to fail.
