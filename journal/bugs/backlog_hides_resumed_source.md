# A backlog hid the write of a resumed source

Status: fixed

Found by reading, and shown by a model that tested migrations.

**Symptom.** A paused vhost-user VM migrated, and the destination's write waited. With its gateway down, the source was resumed, queued a write and
began another migration. The gateway returned and acknowledged that write. After the source's exit, the outdated destination replaced it.

**Cause.** A request that is queued when a connection starts under the dirty log counts as a
[backlog that the destination has too](source_gateway_restart_fences_destination.md), and fences nothing.

**Fix.** A vhost-user destination records its waiting write only beside a connected source. A later session that finds that record
reports its queued requests as new, so a write among them fences the destination.

**Cost.** If a paused source migrated with unfetched writes, and its gateway restarts while the destination's write waits, the destination is fenced
too. The source can be resumed.

**Test.** `test_write_queued_after_a_resume_fences_the_destination` in `tests/cluster/test_source_gateway_restart_fences_destination.py`.
