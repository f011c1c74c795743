# A failback deletes the only common snapshot

Status: fixed

Found by a model that tested the store, on release 0.4.0.

**Symptom.** If the first cluster failed during a run of the mirror script, the failback deleted the common snapshot in the second cluster and failed for good.

**Cause.** The script took the target's newest snapshot for the base. After a failed run, that one had never been transferred.

**Fix.** The base is the newest snapshot that both clusters list, and [nothing is deleted before the import](mirror_outage_deletes_base.md).

**Cost.** None.

**Test.** `test_mirror_continues_and_fails_back_after_any_failed_call` in `tests/cluster/test_backup_recipes.py` runs the manual's script, and fails each of its
calls before and after its effect.
