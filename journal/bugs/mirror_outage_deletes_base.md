# One outage of the second cluster ends the mirroring

Status: fixed

Found by a model that tested the store, on release 0.4.0.

**Symptom.** A run of the manual's mirror script while the second cluster was unreachable deleted the base snapshot in the first. Every later run failed, and
only a full copy helped.

**Cause.** `set -e` ignores a failure on the left of `&&`, so a failed listing counted as an empty one. The script then deleted every snapshot but the base,
before it knew that both clusters had one. It deleted early so that failed runs would not accumulate snapshots.

**Fix.** The script deletes only after a successful import, and only what it had listed before it created the new snapshot, so overlapping runs cannot delete
each other's newer snapshot either. A run first transfers the snapshot that a failed run has left, and creates none until that succeeds. So nothing accumulates.

**Cost.** The first run after a failure makes two transfers. Installed copies of the script must be replaced.

**Test.** `test_mirror_continues_and_fails_back_after_any_failed_call` in `tests/cluster/test_backup_recipes.py` runs the manual's script, and fails each of its
calls before and after its effect.
