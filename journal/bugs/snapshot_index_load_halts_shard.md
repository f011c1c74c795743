# Loading a snapshot index halts its shard

Status: open

Found by a model that tested the system at its limits.

**Trigger.** A restart of the nodes, as in a rolling upgrade or after a power cut, a volume with much data written since its last snapshot,
and a busy neighbor in its shard.

**Symptom.** Three nodes on tmpfs, with shard journals of 64 MiB. A volume gets 48 GiB of writes after a snapshot. The nodes restart. A
neighbor writes at depth 128, and the volume writes one block. Expected: the neighbor is unaffected, as in the script's control without the
restart. Observed: the neighbor falls from 130,000 writes/s to 0, and completes nothing for 0.34 to 0.51 s (without the trigger: 2 ms). That
is for 12.6 million entries on tmpfs. A shard with six rewritten volumes of 100 GiB has 12 times as many (not run).

**Cause.** `EntryPreserver::SelectTarget` (`src/store/snapshot_preserver.cc`) loads the whole index of the last delta at the first write,
inside the shard's only flush round (`src/store/flusher.cc`). No journal space is freed meanwhile.

**Related.** A move between shards drops the loaded index too. [trim_after_snapshot_halts_shard](trim_after_snapshot_halts_shard.md) blocks
the same round.

**Attempts.** None. An untried fix: load the last index in the background when the replica opens, and spill or delay only that replica's
entries until then.

**Test.** `tests/reproductions/limits/snapshot_index_load_halts_shard.py` is expected to fail. It writes 2 GiB, and limits the read rate of
the disks instead.
