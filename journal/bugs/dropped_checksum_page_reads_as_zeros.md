# An unreadable checksum page that dropped three writes made blocks read as zeros

Status: fixed

Found by a model that tested the store.

**Symptom.** One home page failed its reads and dropped its writes during three compactions. After a restart, 600 written blocks read as zeros from that replica.

**Cause.** A compaction picks a version that invalidates the page on the disk. For a page that it could not read, it guessed an increment of 64. Versions have 8 bits, so the
third guess made the old page valid again. A page that another shard had left could match the first guess.

**Fix.** After a guess, the compaction reads the page back. Unless it gets what it wrote, the delta page marks the extent as lost, so that a restart repairs its blocks from
the peers. Memory still has the checksums, and the group's next compaction writes them again.
Marking the extent without reading it back was rejected: one transient error on each replica, and a power cut, would lose intact blocks.

The first version gave the page up after three reads without a delay. The simulator then lost the checksums of an intact extent to 12 ms of read errors and a power cut.
The read now gets the 30 s of a compaction's other reads, once for each page.

**Cost.** One more read of a page that was unreadable, and that wait if it stays so.

A move between shards at first passed on an extent's version without its lost flag, so the guess decided in the target. It now passes both.

**What remains.** The guess still decides while the whole device fails every read: waiting for that device would fill its journal, and its replicas could no longer vote for their replacement.

**Test.** `UnreadableHomePageTest`, of which `DroppedWritesMakeNoHolesAfterAMove` has the move.
