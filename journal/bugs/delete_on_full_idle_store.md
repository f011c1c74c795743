# A deletion never completes on a full file system

Status: fixed

Found by a model that tested the store.

**Symptom.** If something else filled a store's file system, `volume delete` fails and frees nothing. The
command exits 1 and the volume leaves `status`, but no space returns and other volumes' writes wait. A restart
does not help.

**Cause.** An idle flusher starts a round that removes the replica from the list that the early discard
searches. That round's checkpoint needs a new block of the sparse checkpoint log.

**Fix.** A removed replica stays on a second list until the checkpoint of its removal is durable, and the early discard
searches that list too.

**Test.** `DeviceFaultTest.S7DeletionReturnsSpaceIfItsCheckpointFindsNone`.
