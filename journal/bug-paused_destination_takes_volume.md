# A destination that never ran takes the volume

Status: fixed

Found by a model that tested virtual machines.

**Symptom.** If its gateway restarts, a paused migration destination can fence the source. Writes are in the
queue at the switchover, and the destination's gateway restarts before that VM is resumed. Abandoning the
migration then leaves no VM with the disk.

**Cause.** QEMU starts a paused VM's queues when it reconnects. The gateway runs the migrated writes, and the
first one takes the volume.

**Fix.** A queue that stops under the dirty log first completes the requests that were available when the stop began, so none
migrates. The switchover takes that much longer, which matters under a rate limit.

Requests still migrate if the source's gateway is down at the switchover. A destination that has reconnected therefore takes the volume from a
disconnected source only after a new request, which shows that its guest runs. Until then its queued writes wait, at most until the source's
attachment ends or `volume takeover` runs.

**Tests.** `test_paused_destination_has_no_queued_write_that_takes_the_volume` and
`test_paused_destination_runs_no_write_after_both_gateways_stop` in `tests/cluster/test_vm_switchover.py`.
