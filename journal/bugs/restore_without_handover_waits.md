# A vhost-user VM that is restored without a handover waits forever

Status: fixed

**Resolution.** A guest now carries its volume's version, and the replicas admit only the current one
([design](../guest-versions.md)). Tested by `test_saved_vm_is_restored` in `tests/cluster/test_vm_restore.py`. The rest of this
file describes the earlier design and its tests.

Found by the models that built and checked walbd, and recorded in its manual or journal.

**Symptom.** A vhost-user VM that is restored or migrated without a handover, as by `libvirt-guests`, never
gets its disk. The guest's requests wait, although nothing has written the volume since the save. Release 0.1
served them.

**Cause.** The gateway [cannot tell](../vm-identity.md) a current saved state from an outdated one, so it refuses
both. No command admits the running process.

**Fix.** No fix has been tried yet. Admitting the guest needs proof that nothing has written since its state was saved, such as a log position
that is saved with that state. Without one, it needs a new command by which the operator states that for the running process.

**Test.** `tests/reproductions/vm/restore_without_handover_waits.py`, which is expected to fail.
