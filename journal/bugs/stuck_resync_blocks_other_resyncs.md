# A resync that waits for space blocks the store's others

Status: fixed

Found by a model that tested repair and recovery.

**Symptom.** A resync that waits for space blocks its store's other resyncs. A volume that needs no space
stays at 0%, and hangs when another node stops.

**Cause.** Each batch keeps its share of the store's 32 MiB resync limit while it waits for an extent, and one
resync can hold all of it.

**Fix.** The attempt fails within 100 ms, which releases its share. It logs one warning, and resumes at its
cursor after a delay that doubles up to 5 s.

**Cost.** Each retry reads up to 32 MiB from the source again.

**Test.** `ResyncSpaceTest.ResyncWithoutSpaceDoesNotBlockAnother`.
