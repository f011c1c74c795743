# A partition at the switch from 0.1 blocks new writers

Status: fixed

The bug needed a running cluster or a serving store below format version 3, which [no longer exist](../rolling-upgrade-floor.md).
The code and the tests that this file names were deleted with them.

Found by a model that tested [the fix that makes new writers wait](unrecorded_vm_reads_other_writer.md). That fix caused the bug.

**Symptom.** Two or three of a volume's nodes lose their path to etcd and the controller within about 5 s before the switch from 0.1. The gateway reaches etcd and
every store. A plain client then connects, and its write waits until the partition ends, although no VM has had the volume. Before the fix, the write completed at once.
A partition of one node does not block it. Neither does one that starts after the switch, or early enough to hold the switch back.

**Cause.** The nodes' leases outlast the start of the partition, so the controller makes the switch. The stores cannot read the new version, and stay at version 1.
`Attacher::LacksRecordQuorum` treats them like stores on a full file system, and a gateway's request cannot raise a store's version.

**Why it is open.** No fix has been tried. A store of version 1 does not show whether its last client was a VM that still runs.

**Test.** The trigger of `test_write_completes_while_nodes_cannot_reach_etcd` in `tests/cluster/test_plain_client_beside_unswitched_stores.py` is expected to fail.
