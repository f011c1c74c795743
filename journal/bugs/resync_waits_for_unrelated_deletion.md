# A resync waits for the deletion of another volume

Status: open

Found by a model that tested the system at its limits.

**Trigger.** One ordinary fault (a paused or restarted node) while a large volume of the same shard is being deleted, and a discard among
the missed writes. The volume then stays on two copies, and a second fault stops it.

**Symptom.** Three nodes on loop devices. A volume with 1 TiB of extents is deleted beside a client with 500 writes/s. node0 is paused for a
second, and misses 256 MiB of writes and three discards of `database`. It resumes, and 3 s later node1 is killed. Expected: the resync of 32
MiB takes 0.9 s, as in the script's control without the deletion, and no write waits. Observed: the replica stays `resyncing` for 131 s,
until the deletion has ended, although it has priority. A write of `database` waited 127 s. The wait grows with the deleted size and the
device's discard time, which the store multiplies by five.

**Cause.** `src/store/checkpointer.cc`: if a round frees any extent, all its callbacks run only after `reclaimer_.Add`, whose queue is first
in, first out (`src/store/extent_reclaimer.cc`) and holds the whole deleted replica as one job. The resync awaits such a callback in
`CopyPlan::DiscardBlocks`.

**Related.** Every copy batch, `FlushLog` and deletion reply that shares a round with any freed extent of the shard waits likewise, also
behind a large `fstrim` or snapshot deletion. `journal/shard-format.md` records the fix for shard moves only.

**Attempts.** None. An untried fix: run a round's callbacks when its checkpoint is durable, and leave only the deletion's reply and the
release of space to the reclaimer.

**Test.** `tests/reproductions/limits/resync_waits_for_unrelated_deletion.py` is expected to fail.
