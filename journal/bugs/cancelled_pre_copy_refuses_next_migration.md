# A cancelled migration makes the next one's destination refuse the guest

Status: fixed

**Resolution.** A migration or save of a guest whose memory or queues may be incomplete now fails while its source still runs
([design](../guest-versions.md)). Tested by `test_guest_migrates_after_a_restart_in_a_cancelled_migration` in
`tests/cluster/test_vm_migration_faults.py`. The rest of this file describes the earlier design and its tests.

Found by a model that tested clients.

**Symptom.** The source's gateway stops during a vhost-user pre-copy, and the operator cancels the migration, as the documents advise.
A second migration, while that gateway is still down, copies all memory. Its destination serves no disk, because "guest memory may lack data".

**Cause.** Only a gateway clears `kUsedFlagUnsyncedLog`, so the bit of the first migration stays in the used ring.

**Fix.** The gateways cannot fix it. None runs between the two migrations, and QEMU changes neither the rings nor the in-flight table when
it cancels one. So the destination sees the same bytes as after a migration that has lost pages.

**Test.** `tests/cluster/test_migration_after_cancel.py`, which is expected to fail.
