# A destination that never ran takes the volume

Status: open

Found by a model that tested virtual machines.

**Symptom.** If its gateway restarts, a paused migration destination can fence the source. Writes are in the
queue at the switchover, and the destination's gateway restarts before that VM is resumed. Abandoning the
migration then leaves no VM with the disk.

**Cause.** QEMU starts a paused VM's queues when it reconnects. The gateway runs the migrated writes, and the
first one takes the volume.

**Fix.** No fix has been tried yet. One option: drain the available ring on the source before answering
`GET_VRING_BASE`.

**Test.** `tests/reproductions/vm/paused_destination_takes_volume.py`, which is expected to fail. The result
depends on timing, so a pass does not fail the suite.
