# A checksum page that missed a write before format version 3 makes blocks read as zeros

Status: open

**Found by** a model that tested the store.

**Symptom.** In a cluster that has not reached format version 3, a disk drops the write of a home page. After that node's next restart,
blocks that were holes in the earlier page read as zeros whenever that replica serves them. Health stays `ok`, also after the switch and
its scrub. `volume verify` reports the blocks as different. Release 0.2 has the same bug.

**Cause.** [Page versions](bug-lost_checksum_write_reads_as_hole.md) start at format version 3. Before it, an earlier content of a
sector is valid, and it stays valid after the switch.

**Fix.** None was attempted. A complete one needs the versions, which the earlier formats lack. The scrub could compare the pages with
memory, which would find a lost write only until the node restarts.

**Test.** `tests/reproductions/store/lost_page_write_before_switch.py`, which is expected to fail. It restores the page's earlier content
while the node is stopped. With `--control`, the writes follow the switch, and the blocks are repaired.
