# A destination that never ran takes the volume

Status: fixed

**Resolution.** A migration or save of a guest whose memory or queues may be incomplete now fails while its source still runs
([design](../guest-versions.md)). Tested by `test_migration_fails_while_the_gateway_of_its_source_is_down` in
`tests/cluster/test_vm_migration_faults.py`, `test_switchover_completes_the_available_requests` in
`tests/cluster/test_vm_migration_faults.py`. The rest of this file describes the earlier design and its tests.

Found by a model that tested virtual machines.

**Symptom.** If its gateway restarts, a paused migration destination can fence the source. Writes are in the
queue at the switchover, and the destination's gateway restarts before that VM is resumed. Abandoning the
migration then leaves no VM with the disk.

**Cause.** QEMU starts a paused VM's queues when it reconnects. The gateway runs the migrated writes, and the
first one takes the volume.

**Fix.** A queue that stops under the dirty log first completes the requests that were available when the stop began, so none
migrates. The switchover takes that much longer, which matters under a rate limit.

**What remains.** Requests still migrate if the source's gateway is down at the switchover. If the destination's gateway restarts too, it
receives the same messages as from a running guest, and must run them.

**Failed attempt.** A reconnected destination held its writes until a new request showed that its guest runs. Nothing recorded those writes, so one
could later [replace an acknowledged write](waiting_destination_not_fenced.md) of the resumed source. That is worse, and the change was reverted.

**Test.** `test_paused_destination_has_no_queued_write_that_takes_the_volume` in `tests/cluster/test_vm_switchover.py`. The expected
failure `test_paused_destination_runs_no_write_after_both_gateways_stop` shows what remains.

**Reproduction.** The script required outstanding writes at the switchover, and none is left now. The adapted script omits
that requirement, and the resumed source must also complete a new write.
