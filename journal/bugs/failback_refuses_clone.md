# A clone or a grown volume cannot fail back

Status: fixed

Found by a model that tested the store, on release 0.4.0.

**Symptom.** The manual's failback was refused for a clone, which cannot be flattened without losing the base snapshot, and for a volume that had grown since
the last run.

**Cause.** The import's session presents a rollback id, and such a session ignored a clone's ancestors. Its discards would have exposed inherited data, so
clones were refused. The refusal of a larger volume was not needed.

**Fix.** Only a rollback's session sets `ignores_ancestors`. The import reads and discards like any client of a clone. A larger volume keeps its size: the
comparison with the base already covers all its blocks, so those beyond the base are zeros.

**Cost.** The imported snapshot of a larger volume has that volume's size.

**Test.** `test_clone_that_has_grown_fails_back` in `tests/cluster/test_backup_recipes.py`.
