# A plain client writes the volume of a VM that waits for its record

Status: fixed

Found by a model that tested [the fix that yields to a replacement](vm_beside_unswitched_store.md), which caused it.

**Symptom.** Two stores stay at version 1 after the switch, because their file systems are full, so a running VM has no ownership record.
One of their nodes stops, and the VM's gateway restarts. The node returns with a new disk. During the replacement, a plain client on another gateway
writes the volume. The VM then attaches again, and reads that client's block in place of its own. Without the replacement, the client waits.

**Cause.** The VM's session [waits for a second switched store](unrecorded_vm_after_switch.md), and only its claims exclude other clients.
`Attacher::EvaluatePromises` releases them while the layout has a fourth member. A plain client needs no record, so it attaches in that interval.
`has_unrecorded_client` then admits the VM, whichever client was the last.

**Fix.** A VM that resumes its attachment no longer waits for a record. Like one whose gateway has kept running, it attaches without one, keeps its claims,
and gets its record when a quorum can save it.

**Test.** `tests/cluster/test_writer_beside_unrecorded_vm.py`. Without the fix, it fails in most runs.
