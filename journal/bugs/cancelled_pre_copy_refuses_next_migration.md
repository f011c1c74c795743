# A cancelled migration makes the next one's destination refuse the guest

Status: open

Found by a model that tested clients.

**Symptom.** The source's gateway stops during a vhost-user pre-copy, and the operator cancels the migration, as the documents advise.
A second migration, while that gateway is still down, copies all memory. Its destination serves no disk, because "guest memory may lack data".

**Cause.** Only a gateway clears `kUsedFlagUnsyncedLog`, so the bit of the first migration stays in the used ring.

**Fix.** The gateways cannot fix it. None runs between the two migrations, and QEMU changes neither the rings nor the in-flight table when
it cancels one. So the destination sees the same bytes as after a migration that has lost pages.

**Test.** `tests/cluster/test_migration_after_cancel.py`, which is expected to fail.
