# A cancelled migration makes the next one's destination refuse the guest

Status: open

Found by a model that tested clients.

**Symptom.** The source's gateway stops during a vhost-user pre-copy, and the operator cancels the migration, as the documents advise.
A second migration, while that gateway is still down, copies all memory. Its destination serves no disk, because "guest memory may lack data".

**Cause.** Only a gateway clears `kUsedFlagUnsyncedLog`, so the bit of the first migration stays in the used ring.

**Fix.** No fix has been tried yet. The destination sees the same ring in both cases, so it may need an operator's confirmation.

**Test.** `tests/cluster/test_migration_after_cancel.py`, which is expected to fail.
