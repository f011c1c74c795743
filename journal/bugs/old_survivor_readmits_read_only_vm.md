# A read-only VM reads older data after a forced recovery on a node of release 0.2

Status: fixed

Found by a model that tested the store.

**Symptom.** The gateway and the command line run this release, and the nodes 0.2, as in the manual's order of an upgrade. A running read-only VM
reads a block. After `force-recover` from a replica that missed the last write, it reads that block's earlier content, on both front ends.

**Cause.** [The fix for read-only VMs](read_only_vm_continues_after_recovery.md) is in the survivor's `Replica::SetLayout`, which changes
`last_writer_session_id`. A node of 0.2 keeps that id, so the gateway finds that the VM has missed no writer.

**Fix.** A survivor of 0.2 does raise its epoch. So an attach that adopts a record from before that jump applies the recovery to it
(`OwnershipProposer::DecideFromPromises`). That also fences a registered destination and an unrecorded VM, which 0.2 omits too.
A controller of 0.2 would copy the record to a new epoch unchanged, so `force-recover` starts an epoch on such a survivor before the
volume becomes active (`RecordForcedRecovery`). The change only refuses VMs, as a survivor of this release does.

Refusing a survivor of 0.2 was rejected, because a recovery must work throughout an upgrade. The epoch history cannot show the recovery
later, since 0.2 trims it.

**Cost.** One attach in a recovery on a node of 0.2, without a wait for the resync. A gateway of 0.2 that attaches before the command
has done so behaves as in 0.2.

**Test.** `tests/cluster/test_recovery_on_old_stores.py`.
