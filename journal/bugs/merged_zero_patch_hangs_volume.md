# Sector writes in flight at a forced recovery hung a connected client

Status: fixed

Found by a model that tested the fixes to the store and the writer. No release has it.

**Symptom.** Two writes to parts of one block were pending, and exactly one left it all zeros. After `force-recover`, the gateway resent a
malformed entry forever, every store closed its connection, and all requests hung.

**Cause.** Since the [fix for unaligned discards](unaligned_discard_allocates.md), a patch can be a zero entry.
`LogWindow::MergePendingPatches` gave the earlier patch the payload and the checksums of the last one, but not its kind.

**Fix.** It copies the kind too. Both kinds have the same cost for one block.

**Test.** `PendingPatchTest.PatchThatLeavesZerosIsMergedWithItsKind`.
