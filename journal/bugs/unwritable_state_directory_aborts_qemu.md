# A migration aborts QEMU if `state_directory` is read-only

Status: fixed

Found by a model that tested the store, on release 0.4.0.

**Symptom.** QEMU 7.2 exited with SIGABRT at the start of the migration that was to evacuate it.

**Cause.** The gateway failed `SET_FEATURES` because it could not record the dirty log, and QEMU 7.2 aborts on that error.

**Fix.** A change that need not survive a power loss goes to `PID.state` in the relay's directory instead, which the next gateway prefers. If that fails too, the change
stays in memory and the gateway refuses the token. No vhost-user message fails for it, and neither does the write of a guest that has a saved version.

**Cost.** None. The gateway still refuses new VMs, whose files must survive a power loss.

**Test.** `test_vm_migrates_while_a_gateway_cannot_write_its_process_files` in `tests/cluster/test_vm_gateway_state.py`, and
`VmMigrationTest.UnwritableStateDirectoryLosesNoState`.
