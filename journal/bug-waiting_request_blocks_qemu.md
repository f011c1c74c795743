# QEMU ignores SIGTERM while a request waits for another VM

Status: open

Found by a model that tested clients.

**Symptom.** QEMU does not exit on SIGTERM in two cases:

- Its `--live` vhost-user disk had a read in flight when the volume's owner exited.
- It is a migration's destination whose first write waits for the source, on either front end. The manual says to stop that QEMU before
  resuming the source.

**Cause.** QEMU waits for its requests when it stops a guest. The `--live` disk is refused with `kConflict`, for which `PrepareRetry` in
`vhost_user/server.cc` does not close the connection as it does for [a fenced VM](bug-fenced_qemu_cannot_exit.md), so `GET_VRING_BASE` has no
reply. The destination's write stays in `StandbyWriter::queued_writes_`.

**Fix.** No fix has been tried yet. One option for vhost-user: close the connection while `GET_VRING_BASE` waits for such a request.

**Tests.** `test_live_reader_exits_after_the_owner` and `test_destination_exits_before_its_paused_source` in
`tests/cluster/test_waiting_vms.py`. The trigger cases are expected to fail.
