# The loss of a resync's source loses the volume

Status: fixed

Found by a model that tested the store.

**Symptom.** The second disk was lost while the third replica copied blocks from it. No command recovered the blocks that the last disk had.

**Cause.** A resync overwrites the old copy in place, and a recovery accepted only complete copies.

**Fix.** `force-recover --from` accepts a replica that had a complete copy before its resync, and the refusal without `--from` names it. The replica abandons the resync, and keeps its older snapshots.
The command requires `--client-stopped`, because a writer would find its acknowledged writes in the log and continue.

**Cost.** The volume's blocks are from different times, which the plan states. Preserving the old copy during every resync would avoid that, but needs up to twice the space.

**Test.** `PartlyResyncedReplicaSurvivesOnRequestWithItsSnapshot` in `tests/sim/scenarios/recovery_content_test.cc`.
