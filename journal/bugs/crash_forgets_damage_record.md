# A restart on a full file system forgot reported damage

Status: fixed

Found by a model that followed leads.

**Symptom.** Two replicas reported a damaged block while their file systems were full. After a restart, health was `ok`, and `node safe-to-stop` approved the node with the only intact copy.

**Cause.** The damage record waited for the journal's reserve for attaches, which attaches had used up.

**Fix.** A damage record may use half of the reserve for deletions, which attaches cannot.

**Cost.** Deletions are sure of only the other half. If damage records use up their share, further ones wait for space as before.

**Test.** `ResyncDamageTest.S9RestartKeepsDamageAfterAttachesHaveUsedUpTheirReserve`.
