# A gateway crash can pause a post-copy migration

Status: open

**Symptom.** The destination's gateway of a vhost-user disk exits after the switchover. QEMU logs `uffd_wakeup() failed` and "Migration paused", and the guest stops at its next missing page.
That happened in 2 of 80 runs, half of which were on each of QEMU 7.2 and 10. The gateway uses no missing page either way.

**Cause.** At the disconnect, QEMU's main thread closes the back end's userfaultfd and frees its state, without a lock against the threads that receive pages and handle faults.
By reading, QEMU can also crash there.

**What to do.** During a post-copy migration, restart the gateway only in place, which keeps the connection. QEMU's `migrate-recover` is meant for a paused migration, and was not tried here.

**Test.** The cases `migrate switch kill start` of `test_restarted_gateway_uses_no_missing_page` in `tests/cluster/test_vm_post_copy.py` may fail with that pause.
