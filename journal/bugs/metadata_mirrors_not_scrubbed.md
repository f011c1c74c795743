# The scrub skipped a store's mirrored metadata

Status: fixed

Found by a model that read the store's code, and shown by one that tested it.

**Symptom.** On a running, idle store, a damaged copy of the root or of a checkpoint stayed damaged. Later damage to the
other copy then kept the store from opening.

**Cause.** Only recovery compared the copies. A compaction replaced the root and the checkpoints, but only after enough writes.
The superblock and the properties were repaired only with a change of a property.

**Fix.** Each scrub pass starts by comparing the copies, and rewrites the damaged ones.

**Cost.** A pass reads both mirrors of the checkpoints after the root, outside the scrub's rate limit. A compaction waits
for that before it moves the root.

**Tests.** `MetadataScrubTest` and `test_scrub_repairs_each_mirror_of_an_idle_store`.
