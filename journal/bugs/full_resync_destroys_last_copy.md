# A resync without a record of changes destroyed the last intact copy of a block

Status: partly fixed

Found by a model that read the [fix for unproven logs](unproven_resync_destroys_last_copy.md), and shown by one that tested it.

**Symptom.** A node was down while scattered discards overflowed its peers' records of changes. A block that it had intact, and that nobody
had written since, was damaged on both peers. When it returned, it stored the block as damaged, and reads failed for good.
It also happened with a record, which is a superset of the changes, such as when a resync restarted.

**Cause.** A block that was damaged on the source counted as differing. `CopyDamagedBlocks` kept the own copy only if the log was
unproven and the source's list was incremental.

**Fix.** If no peer supplies a block, the replica sends its intact copy to each peer that has it damaged, in extension 20 of
`HashBlocksRequest`. The peer compares it with the salted hash that it has stored, and the replica keeps a copy that matches.
A store of format version 1 sends no copy, because the extension would raise its peer's version. Release 0.2 ignores the extension.

**Cost.** One request for each such block and peer. A lost checksum proves nothing, and neither does a CRC32C from before format version 3.
If both peers have only that, the replica still stores the block as damaged. Keeping the copy unchecked could serve an outdated block, and
[never accepting damage](../resync-from-damaged-source.md) would not make the copy readable.

**Test.** `ResyncDamageTest.S9ResyncKeepsACopyThatMatchesTheStoredHash`, and `S9ResyncDoesNotKeepAnOutdatedCopyWithTheSameCrc` for the
opposite mistake.

**Why the rest has no automatic fix.** The peers' data may be intact beneath their lost checksums, but equality with it proves nothing. A discard
changes only a block's checksum. So suppose that the block was discarded while the node was away, and both peers then lost that checksum and their
records of changes. The data and checksums on all three disks are as in the reproduction, and serving the copy would undo an acknowledged discard.
Likewise, an equal CRC32C fits an overwrite of a block that embeds its own. Only an operator can state that the block has not changed. That needs a
command and a message, which are not built. The resync replaces only the checksum, so the bytes stay on the disk until the block is written.

**Still open.** The copy is still destroyed if both peers have lost the block's checksum, or have the block damaged with only a CRC32C.
`tests/reproductions/history/full_resync_destroys_last_copy.py` shows the first case, and is expected to fail.
