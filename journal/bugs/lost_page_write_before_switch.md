# A checksum page that missed a write before format version 3 makes blocks read as zeros

Status: open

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

**Not built.** Reading a page back, or comparing it with memory in the scrub, misses every page that 0.1 or 0.2 wrote, and one that is reverted later. Only the peers
have the missing information. Comparing each old extent's holes with theirs, as `volume verify` does, needs no new format. It is a new repair mechanism though, and
until it had reached an extent, every read of a hole there would need a second replica.

**Test.** `tests/reproductions/store/lost_page_write_before_switch.py`, which is expected to fail. It restores the page's earlier content
while the node is stopped. With `--control`, the writes follow the switch, and the blocks are repaired.
