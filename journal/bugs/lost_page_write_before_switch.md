# A checksum page that missed a write before format version 3 makes blocks read as zeros

Status: partly fixed

**Found by** a model that tested the store.

**Symptom.** In a cluster that has not reached format version 3, a disk drops the write of a home page. After that node's next restart,
blocks that were holes in the earlier page read as zeros whenever that replica serves them. Health stays `ok`, also after the switch and
its scrub. `volume verify` reports the blocks as different. Release 0.2 has the same bug.

**Cause.** [Page versions](lost_checksum_write_reads_as_hole.md) start at format version 3. Before it, an earlier content of a
sector is valid, and it stays valid after the switch.

**Why the store cannot tell, by reading.** Two histories leave the same checksum pages after a restart:

- Block 0 is written, and blocks 1 to 255 never are.
- Those blocks are written too, and the disk drops the home page that lists them. The compaction then trims their updates from the checkpoint log.

In both, the home page has valid CRC32Cs and holes for those blocks, and the delta page has no entry for them. The data area decides nothing, because a
hole may cover earlier or discarded data. The missing field is the home page's version in its delta sector, which releases 0.1 and 0.2 overwrite.

**Failed attempt.** `DecodeChecksums` treated every hole in a home page of version 0 as a lost checksum, so that the peers repair it. The reproduction
then passed. But the peers' pages have version 0 too. A volume with one written block and no fault returned EIO after a restart of its three nodes, and
read correctly without the change. It was not kept.

Reading a page back, or comparing it with memory in the scrub, misses every page that 0.1 or 0.2 wrote. Only the peers have the missing information.

**Fix.** `HoleAuditor` compares the block list of every replica from before format version 4 with a peer's, once. A page's version does not show whether it
needs that: a compaction carries a false hole into a versioned page, and a resync carries it to a new store.

| The peers | The replica |
|---|---|
| One agrees on whether the block is a hole | Keeps it |
| Two have data, and it has a hole | Copies the data |
| Two have a hole, and it has data | Keeps the data as doubtful, from format version 4 on. Clients read the hole |
| One disagrees, and the third does not answer | Waits for the third or for a write, and counts the block as damaged |

A replica refuses a client's read of an unaudited block, and audits that block next. It also refuses a resync or a repair, unless no other voter answers.
The audit reads the checksum pages of two replicas, 0.1% of the allocated bytes each. Before the switch it cannot record its end, and runs at each start.

The first version let two holes overwrite the data, since a lost discard looks like that. But so does one lost write that an earlier resync has copied, and
the data was then the last copy.

**What remains.**

- Two replicas have the same false hole. *Proof that no rule can serve the data:* a discard changes only checksums. So all three disks are as in a history in
  which the block was discarded and the third disk missed that page write, where the hole is the right answer.
- A node that still runs release 0.3 serves its false holes.
- A resync copies a false hole while no other voter answers. Waiting would stop a volume that has one node down and one lagging, whether or not it has
  the bug. The third replica keeps its data as doubtful when it returns.

A model that wrote none of this checked the proof against the code, and found no evidence that separates the two histories. It considered two further rules:

| Rule for two holes against one copy with data | Why not |
|---|---|
| Serve the data | Tried: the audit asked every voter, and filled a hole from any copy with data. A simulated volume with two false holes then read correctly. But `AuditKeepsDataThatTwoPeersHaveAsAHole`, in which one disk has missed a discard, failed: a client read the discarded data |
| Refuse the read until an operator decides | Not tried. That single fault would then fail reads. It also helps only if the third replica answers during the audit, since two replicas must serve without it, and not at all where release 0.4 has finished the audit |

**Tests.** `LostChecksumTest`, and `tests/reproductions/store/lost_page_write_before_switch.py`, which restores a page's earlier content on two nodes and is
expected to fail. With `--control` it does so on one, and passes.

**Snapshots.** `snapshot create` refuses while a member that answers has unaudited holes. A member that was down replayed the marker and an overwrite
of a false hole before its audit, and preserved zeros. The overwrite also hides the hole from the audit, so the audit's result cannot decide which preserved
blocks are right. An unaudited replica now serves no snapshot. At the end of its audit it drops what it has preserved, and imports the snapshots from its peers.
`P9MemberThatMissedACreationKeepsNoFalseHoleInTheSnapshot` failed before that.
