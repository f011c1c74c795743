# A recovery from before a flatten reads zeros

Status: fixed

Found by a model that tested the store.

**Symptom.** A flattened clone was recovered from a former member from before the flatten. Its inherited blocks read as zeros, and the plan did not say so.

**Cause.** The survivor got the record's settings, which had no ancestors.

**Fix.** `MergeSurvivorLayout` takes the ancestors from the survivor's own layout, and the recovery confirms the parent as a clone's creation does. If the parent's snapshot is deleted, the plan states the loss.

An old disk may get a later layout and lack the copied blocks. From format version 5 on, that layout keeps the former ancestors and [the flatten's end](recovery_exposes_partial_rollback.md), and a log that ends earlier inherits again.

**Cost.** The volume is a clone again, and the command requires `--client-stopped`.

**Tests.** `FlattenTest.P9SurvivorWithALaterLayoutAndNoCopiesInheritsAgain`, `test_recovery_from_before_a_flatten_inherits_again` in `tests/cluster/test_snapshot_recovery.py`, and `SurvivorLayoutTest`.
