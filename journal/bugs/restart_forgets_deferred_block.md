# A restart forgot a deferred block

Status: fixed

**Found by** a model that checked the guarantees on real processes.

**Symptom.** A replica deferred a block, and restarted. Health was `ok`, and `node safe-to-stop` approved the only node with an intact copy.
The loss of that disk then lost an acknowledged write. Ordinary damage was forgotten in the same way, until a read or the scrub reached it.

**Cause.** The mark in the checksum was durable, but the repair queue and the counts in `status` were only in memory.

| Option | Cost | Result |
|---|---|---|
| Search all checksums at each start | Reads 0.1% of the allocated bytes, and finds no damaged data | Kept only for replicas of format version 3 that have a deferral position |
| List the damaged blocks in the metadata | Unbounded, and the metadata has 16 KiB | Rejected |
| List at most 128 regions, whose size doubles when they overflow | About 512 bytes. More than 128 scattered blocks make a restart read more than the damaged blocks | **Chosen** |

**Fix.** `Repairer` keeps a `DamageRecord` in the replica's metadata, and reads its regions at start. Meanwhile it reports at least one damaged block.
The record also covers the blocks beyond the 2^20 that the queue holds, which used to be dropped.

**Other state in memory, by reading.** A blocked resync and a damaged uncommitted entry are found again by the next attempt, which a restart begins
at once. Lost checksums enter the same queue. The record is saved asynchronously, so a crash within one journal write of a read that found damage
forgets that damage. A resync saves the record before its cursor. On a full file system the save waits for space.

**Tests.** `ResyncDamageTest.S9RestartKeepsDamagedAndDeferredBlocks` and `S9RestartFindsTheDeferredBlocksOfFormatVersion3`.
