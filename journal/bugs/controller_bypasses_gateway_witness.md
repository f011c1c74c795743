# A writer adopted a log that its witness proved to lack a write

Status: fixed

Found by a model that checked recorded histories. [reload_forgets_detected_loss](reload_forgets_detected_loss.md) has the same cause.

**Symptom.** A write was on A and B. A was rolled back in place, and the controller's maintenance writer, which has no file of commits, committed an epoch on A and C.
The gateway's file then made A suspect, but the gateway adopted C's log and served old data. B's copy of the write was truncated, and health was `ok`.

**Cause.** A witnessed position was used only against the member that had acknowledged it, at that member's address. But a commit is a fact about the volume's log.

**Fix.** `WitnessKeeper` keeps every position that it hears of since its own last commit, whatever its member. The writer adopts no log that lacks one. Each `AttachRequest`
carries them, so the finding is durable and binds writers without a witness. A replica that has such an entry commits it, and a replica that has followed a log
without it becomes suspect. `status` then reports a lost quorum, and `force-recover` continues from the replica that has the write. The others have higher
positions, so they [report the lacking entry](recovery_prefers_unmarked_lagging_replica.md).

Keeping only the highest position would fail: C's witness has a later epoch, of the log that replaced the entry. Marking C as diverged was rejected, because
`status` would then name C as the replica with the missing writes.

**Cost.** Such a volume is unavailable until a forced recovery, also if the operator had accepted the loss and the gateway that saw the write attaches again within 64 epochs.
A replica that serves another client is not marked, since that client has already read the log.

**What remained.** A gateway presented its file [only when a client connected](controller_truncates_witnessed_write.md).

**Tests.** `DivergenceTest.R9WitnessOfAnEarlierProcessRefusesTheControllersEpoch` and `R9WitnessAppliesAfterTheOldDiskHasChangedItsAddress`.
