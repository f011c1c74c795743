# A VM beside a store of version 1 restarted its epoch for good, or blocked a replacement

Status: fixed

Found by a model that tested [the previous fix](unrecorded_vm_after_switch.md), which caused the restarts and the wait.

**Symptom.** One store stays at version 1 after the switch.

- Another's disk adds 100 ms to each write. A running VM gets no ownership record, so `volume delete` needs no `--force` while its gateway is down.
- Another member's disk is replaced while a starting VM waits for its record. The replacement never completes, and the VM waits for good.

**Cause.** The session waited only 50 ms for the slow promise, started an epoch without a record, and restarted it when the promise arrived.
A session that waited for its record kept its claims, so the controller's writer could not copy the new replica.

**Fix.** Each such restart doubles the wait for the last promise. A waiting session whose layout has a fourth member releases its claims for a growing interval.
It kept them otherwise, because each new attach [uses the reserve](attaches_exhaust_journal_reserve.md) of the store on the full file system.
[A later fix](unrecorded_vm_reads_other_writer.md) releases them then too.

The first version restarted only a committed epoch. In 1 of 12 runs the slow promise arrived just before the commit, and the VM stayed unrecorded.
With a restart in that phase too, 70 of 70 runs passed.

**Test.** `tests/cluster/test_vm_beside_unswitched_store.py`.
