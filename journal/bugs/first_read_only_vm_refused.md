# A gateway refuses the read-only disk of a first VM that started before it

Status: partly fixed

Found by a model that tested clients.

**Symptom.** A gateway that has served no VM is down while a QEMU with a read-only vhost-user disk starts. QEMU waits for the socket and
connects when the gateway returns. If the volume was ever written, the disk is refused with "has had a writer since", although it has read nothing.

**Cause.** A gateway creates its list of VMs only for [its first VM](unstarted_read_only_disk_refused.md). Without a list,
`VmTracker::IsMissingFromList` assumes that every older QEMU was in a lost one, and `RestoreDisk` sets its `last_writer_session_id` to 0.

**Fix.** From format version 3, a gateway creates the list when it starts. Before that, release 0.1 may follow it and serve VMs that the list lacks.

**What remains.** A QEMU that precedes a gateway's very first start is still refused. That gateway finds the same state as one that has lost its list.

**Test.** `test_read_only_vm_starts_before_its_gateway` in `tests/cluster/test_vm_gateway_state.py`. Its case without a list is expected to fail.
