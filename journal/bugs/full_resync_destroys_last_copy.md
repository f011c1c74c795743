# A resync without a record of changes destroyed the last intact copy of a block

Status: fixed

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
If both peers had only that, the replica still stored the block as damaged. Keeping the copy unchecked could serve an outdated block, and
[never accepting damage](../resync-from-damaged-source.md) would not make the copy readable.

**Test.** `ResyncDamageTest.S9ResyncKeepsACopyThatMatchesTheStoredHash`, and `S9ResyncDoesNotKeepAnOutdatedCopyWithTheSameCrc` for the
opposite mistake.

**Why the rest has no automatic fix.** The peers' data may be intact beneath their lost checksums, but equality with it proves nothing. A discard
changes only a block's checksum. So suppose that the block was discarded while the node was away, and both peers then lost that checksum and their
records of changes. The data and checksums on all three disks are as in the reproduction, and serving the copy would undo an acknowledged discard.
Likewise, an equal CRC32C fits an overwrite of a block that embeds its own. Only an operator can state that the block has not changed.

**Fix of the rest.**

- `CoarsenChangeRecord` rounds an oversized record outward, instead of dropping it. An unchanged block outside it is not copied at all. Bitmaps in the
  checkpoint would be exact, but need a new format and 32 MiB per TiB, which a store with overcommitted volumes cannot bound. The coarse record needs neither.
- A copy that is still undecided becomes *doubtful*: its checksum is replaced by its hash under a second salt. Reads treat it as damaged, a write replaces
  the mark, and the number of such blocks is unbounded. A list of hashes in the metadata was rejected: one lost sector affects 1,024 blocks.
- A learner waits while a voter has a doubtful copy, because the end of its resync would let the controller delete that voter.

**Four more cases,** found by a model that read this fix:

| Case | Fix |
|---|---|
| Before format version 4, an undecided copy was stored as damaged | The resync waits for the switch, or for a write of the block. Writing the mark early was rejected, because release 0.3 takes it for the hash of other content |
| A doubtful copy was damaged later. Its mark then looked like the hash of other content, and a third copy counted as outdated | The replica records that it has such marks, and calls no copy different until it has no damaged block |
| The own copy was unreadable for a moment while the peers had no checksum, and was overwritten as damaged | The resync waits for every unreadable own copy that no peer supplies |
| Two operators accepted different copies of one block at once, and the replicas differed | A replica refuses its peers' reads of a block while it accepts that block, so at least one of the two fails |

**Tests.** `tests/cluster/test_doubtful_blocks.py`, and the `S9` cases of `LostChecksumTest`.
