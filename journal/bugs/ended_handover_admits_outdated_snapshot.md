# An unverified handover admits outdated snapshots after its end

Status: fixed

Found by a model that tested the store, in the fix of [an unchecked load](snapshot_load_accepts_previous_version.md).

**Symptom.** A VM opened its disk during an unverified handover. After `handover end`, `snapshot-load` still resumed an outdated guest, which wrote the volume.

**Cause.** The gateway looked for the handover in the layout of the disk's last open.

**Fix.** If that layout has an unverified handover, the load looks the volume up again.

**Cost.** One lookup at such a load.

**Test.** `test_snapshot_is_refused_after_the_end_of_an_unverified_handover` in `tests/cluster/test_vm_unchecked_states.py`.
