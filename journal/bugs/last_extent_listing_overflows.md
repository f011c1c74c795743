# One damaged checksum sector hides the last blocks of a 16 TiB volume

Status: fixed

Found by a model that tested the store.

**Symptom.** A volume has the maximum size. The checksum sector of its last 16 blocks is damaged on one replica, and the blocks are
repaired. That replica then reports them as a hole in `BLOCK_STATUS`. A new replica that copies from it omits them and returns zeros,
while the volume's health is `ok`.

**Cause.** `BlockLister::AddWrittenBlocks` lists every block with an unknown checksum, also past the volume's end. The run then ends
above block 2^32. `Roaring::addRange` truncates that end to 32 bits, and adds nothing.

**Fix.** A listing stops at the replica's end, whatever the checksums after it.

**Test.** `LostWriteTest.UnreadablePageDoesNotHideTheLastBlockOfTheLargestReplica`.
