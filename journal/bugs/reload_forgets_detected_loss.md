# A reload forgot that the replicas lack an acknowledged write

Status: fixed

Found by a model that followed leads.

**Symptom.** A session had found that the highest log lacks its own write, and waited. After a reload or a restart of the gateway, the same client read old data. `status` never reported the loss.

**Cause.** The finding was only in the session's memory, and a new session compared the adopted log with no earlier commit.

**Fix, cost and test.** See [controller_bypasses_gateway_witness](controller_bypasses_gateway_witness.md). The replicas record the finding, and the new session has the position from the gateway's file.
