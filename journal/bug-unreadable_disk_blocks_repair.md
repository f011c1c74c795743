# With one unreadable disk and one lost disk, a volume is written and never repaired

Status: open

Found by a model that read the [fix for unreadable disks](bug-unreadable_disk_stays_current.md), and shown by one that tested it.

**Symptom.** One replica's disk fails every read, and another's is replaced. A connected client's writes are still acknowledged,
with one readable copy. `status` says that the volume has no quorum and that requests wait. No repair starts, although nodes are spare.

**Cause.** The controller counts a store that reports the fault as unreachable, so it finds no quorum for a layout change.
The writer still counts that store's acknowledgements.

**Fix.** None.

**Test.** `tests/reproductions/store/unreadable_disk_blocks_repair.py`, which is expected to fail.
