# A resync across a missed snapshot waits for space forever

Status: fixed

Found by a model that tested the store. No release has it.

**Symptom.** A node is down while a snapshot is taken and the volume is overwritten. On a store with 78% of its space reserved, the resync never ended, and the loss of another node stopped all writes.

**Cause.** A resync [preserves what it overwrites](../snapshot-resync.md) for the replica's last snapshot. The peers keep those blocks only for the missed snapshot, which the replica then imports. So it
stored them twice, and no reservation covers the second copy.

**Fix.** If the store lacks space for the import or for another snapshot's reservation, the resync compares each snapshot's size with a peer's. It drops a larger copy once that peer has supplied every block
intact, and imports it from that peer.

**Cost.** Such a resync reads the blocks once more, and depends on its peers for that snapshot and the older ones until the import ends. If no peer has the snapshot intact, it still waits for space.
A store with enough space keeps the larger copy until one of the two snapshots is deleted.

**Test.** `SnapshotCopyTest.ResyncAcrossAMissedSnapshotNeedsNoMoreSpaceThanThePeers`.
