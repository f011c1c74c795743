# A rebuild renamed a clone's parent

Status: fixed

**Found by** a model that tested the store.

**Symptom.** A script created an empty volume under the name of a parent whose record was lost. `catalog rebuild ID` then renamed the parent, and its clone's
reads waited after the next moves.

**Cause.** The name counted as free, the rebuild spared only volumes with a client, and a clone found its parent only by name.

**Fix.** The name is [reserved](lost_record_passes_for_fenced.md). The rebuild reports `name_conflict` for a parent, and clones find it [by
id](restore_orphans_clones.md).

**Cost.** None.

**Test.** `LostRecordTest.RebuildDoesNotRenameAParent`.
