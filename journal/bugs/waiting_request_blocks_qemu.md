# QEMU ignores SIGTERM while a request waits for another VM

Status: fixed

**Resolution.** The gateway no longer reports a switchover or holds a write: the first of the two processes to write fences the
other ([design](../guest-versions.md)). Tested by `test_destination_writes_and_exits_before_its_paused_source` in
`tests/cluster/test_vm_migration.py`. The rest of this file describes the earlier design and its tests.

Found by a model that tested clients.

**Symptom.** QEMU does not exit on SIGTERM in two cases:

- Its `--live` vhost-user disk had a read in flight when the volume's owner exited.
- It is a migration's destination whose first write waits for the source, on either front end. The manual says to stop that QEMU before
  resuming the source.

**Cause.** QEMU waits for its requests when it stops a guest. The `--live` disk is refused with `kConflict`, for which `PrepareRetry` in
`vhost_user/server.cc` does not close the connection as it does for [a fenced VM](fenced_qemu_cannot_exit.md), so `GET_VRING_BASE` has no
reply. The destination's write stays in `StandbyWriter::queued_writes_`.

**Fix of the first case.** Any refusal of a `--live` disk closes the connection while a message waits.

**What remains.** The destination's write. On NBD, only an error reply ends QEMU's wait, and the gateway cannot see that QEMU is stopping.
An error after a timeout would reach a guest whose source is only slow. On vhost-user, closing the connection while `GET_VRING_BASE`
waits was rejected without a trial. A pause sends the same message, and a reconnect during a pause
[can hang the disk on QEMU 7.2](qemu7_first_restart_hangs_disk.md). That would risk a running guest's disk to save a SIGKILL.

**Tests.** `test_live_reader_exits_after_the_owner` and `test_destination_exits_before_its_paused_source` in
`tests/cluster/test_waiting_vms.py`. The trigger of the second is expected to fail.
