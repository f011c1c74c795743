# A migration completes although the destination cannot save its token

Status: fixed

Found by a model that tested the store, on release 0.4.0.

**Symptom.** With a read-only `state_directory` at the destination, the migration completed and the guest's requests waited for good.

**Cause.** The gateway answered `Load` with success for every error of applying the token.

**Fix.** The process's state [falls back to the relay's directory](unwritable_state_directory_aborts_qemu.md), so the guest is served. If that fails too, so does `Load`.

**Cost.** None.

**Test.** `test_vm_migrates_while_a_gateway_cannot_write_its_process_files` in `tests/cluster/test_vm_gateway_state.py`, and
`VmMigrationTest.StateThatCannotBeSavedAnywhereFailsTheMigration`.
