# A deleted snapshot was cloned after a restore

Status: fixed

**Found by** a model that tested the store.

**Symptom.** `volume clone` succeeded with a snapshot that only the restored record listed, and the clone could not be read.

**Cause.** `PrepareClone` asked the parent's replicas only at a snapshot's first cloning. For the same reason, a clone could inherit from a name's former
holder.

**Fix.** Each cloning command checks the parent's record against a quorum of its replicas, and rewrites an outdated one.

**Cost.** One request to each replica of the parent for each command, and a cloning needs two of them.

**Test.** `LostRecordTest.SnapshotThatOnlyTheRecordListsIsNotCloned`.
