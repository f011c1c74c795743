# One full store keeps a node's other stores down

Status: fixed

Found by a model that tested the store.

**Symptom.** One store that waits for space at a start keeps all of its node's stores down. Every volume on
the node's healthy disks loses a copy, and `status` says only "Connection refused".

**Cause.** `DiskStore::Boot` retries ENOSPC without a limit, and the node serves no store until all have
opened.

**Fix.** Open stores wait at most 10 s for one that recovers, which is registered without a failure and so counts as unreachable.
They wait 60 s for one whose id is not yet read or admitted, which is registered as failed. Each serves when it has opened.

**Cost.** A node can report that it is ready before all of its stores serve.

**Test.** `NodeTest.StoreServesWhileAnotherIsOpening`.
