# One paused node delayed a clone's reads by 3 s

Status: fixed

**Found by** a model that tested the store.

**Symptom.** After two of the parent's replicas had moved, a read waited for the timeout of the third.

**Cause.** That of [the reads that needed etcd](clone_read_needs_etcd.md): the reader knew only one current member, so it could not hedge.

**Fix.** The same.

**Cost.** The same.

**Test.** `CloneTest.P9CloneFindsAParentWhoseReplicasHaveAllMoved` shows that the reader has the current members before any read fails.
