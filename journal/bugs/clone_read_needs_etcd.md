# A clone's reads waited for etcd after its parent had moved

Status: fixed

**Found by** a model that tested the store.

**Symptom.** With every node up and etcd down, the inherited reads of an attached clone waited.

**Cause.** A reader started with the parent's members at the cloning, and asked etcd only after all of them had failed.

**Fix.** A reader follows its ancestors' records from its attach on, through one watch for each ancestor and process.

**Cost.** Each gateway with a clone receives every change of the parent's record.

**What remains.** A gateway that restarts while etcd is down has only the members at the cloning. If all three have been replaced, inherited reads wait for
etcd.

**Test.** `CloneTest.P9CloneFindsAParentWhoseReplicasHaveAllMoved`.
