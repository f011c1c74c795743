# A read-only VM reads older data after a forced recovery on a node of release 0.2

Status: open

Found by a model that tested the store.

**Symptom.** The gateway and the command line run this release, and the nodes 0.2, as in the manual's order of an upgrade. A running read-only VM
reads a block. After `force-recover` from a replica that missed the last write, it reads that block's earlier content, on both front ends.

**Cause.** [The fix for read-only VMs](bug-read_only_vm_continues_after_recovery.md) is in the survivor's `Replica::SetLayout`, which changes
`last_writer_session_id`. A node of 0.2 keeps that id, so the gateway finds that the VM has missed no writer.

**Fix.** No fix has been tried yet. `force-recover` could refuse a survivor of 0.2, or attach once as a writer after the recovery.

**Test.** `tests/cluster/test_recovery_on_old_stores.py`, whose trigger is expected to fail.
