# A resumed request deletes the snapshot that its repetition returned

Status: fixed

Found by a model that tested the API and its connectors.

**Symptom.** A controller was paused while it confirmed a snapshot, and another one returned that snapshot as ready. The first one timed out after its
resumption, and its undo deleted it.

**Cause.** The undo removed a confirmed snapshot if the same request had tried to confirm it.

**Fix.** An undo removes only snapshots that its own request has recorded and that the record shows as unconfirmed. A group whose confirmation has failed is
left to a repetition or a controller, which completes it if any member is confirmed.

**Cost.** A creation that fails with `timeout` or `unavailable` may leave a finished snapshot.

**Test.** `PausePointTest` (`PutSnapshot_*`, `SnapshotCreate_*` and `SnapshotCreateGroup_*`).
