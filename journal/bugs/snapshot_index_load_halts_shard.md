# Loading a snapshot index halts its shard

Status: fixed

Found by a model that tested the system at its limits.

**Trigger.** A restart of the nodes, as in a rolling upgrade or after a power cut, a volume with much data written since its last snapshot,
and a busy neighbor in its shard.

**Symptom.** Three nodes on tmpfs, with shard journals of 64 MiB. A volume gets 48 GiB of writes after a snapshot. The nodes restart. A
neighbor writes at depth 128, and the volume writes one block. Expected: the neighbor is unaffected, as in the script's control without the
restart. Observed: the neighbor falls from 130,000 writes/s to 0, and completes nothing for 0.34 to 0.51 s (without the trigger: 2 ms). That
is for 12.6 million entries on tmpfs. A shard with six rewritten volumes of 100 GiB has 12 times as many (not run).

**Cause.** The flusher loaded the whole index of the open delta at the volume's first write, inside the shard's only round.

**Fix.** If that index has more than 64 pages, the flusher starts a new delta instead, as it already did after an unreadable index. The older delta's entries take
precedence, and the merger loads its index and joins the two outside the rounds. No write waits, and the fix also covers the entries that a crash left in the journal, which
a load ahead of admission would not. No delta can follow that of a resync, so a resync loads the index before it starts.

**Cost.** Until the index is loaded, the store copies blocks that the snapshot already has. The merge frees them.

**What remains.** The round still waits for the load on a store without space for those copies, and after a restart in the middle of a resync.

**Test.** `IndexLoadTest.*`. Without the fix, the neighbor's highest latency is 2.9 s, against a limit of 0.4 s. The reproduction's longest stall fell to 5 ms.
