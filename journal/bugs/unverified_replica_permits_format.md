# A damaged store was erased on the evidence of an unverified replica

Status: fixed

Found by a model that read the code. No release had it.

**Symptom.** A node formatted its damaged store although one of the volume's two other replicas was on a moved or copied disk. The
damaged store may have had the only copy of the last writes.

**Cause.** `HasIntactQuorum` counted an [unverified replica](known3_old_disk_votes.md) whose log was as high as its peer's.

**Fix.** It no longer counts. The store stays as it is until the volume has a quorum without both.

**Test.** `MovedDiskTest.R17MovedDiskDoesNotMakeAnotherStoreRedundant`.
