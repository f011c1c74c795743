# A read error in unused header space failed a store on a full file system

Status: fixed

Found by a model that tested the store.

**Symptom.** A node starts on a full file system, and one read of the unused space between its roots fails. The store fails with `No space left`, and a
node with one store exits.

**Cause.** A start erases foreign signatures in that space. After a failed read it writes zeros to the whole range, which is mostly holes.

**Fix.** `ZeroRanges` skips an unreadable block whose write needs space, because a hole has no signature. A copy-on-write file system can refuse the write
of an allocated block too. The next start that can read it erases it.

**Test.** `ForeignSignaturesTest.UnreadableUnusedSpaceDoesNotFailAStoreOnAFullFileSystem`.
