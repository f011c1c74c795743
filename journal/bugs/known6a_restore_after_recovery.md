# Discarded replicas served again after a restore of etcd

Status: partly fixed

**Found by** a model that checked client histories.

**Symptom.** etcd was restored from before a `force-recover`, and the two discarded replicas returned. Reads gave the old content for good,
although the controller reached two recovered replicas.

**Cause.** The controller looked for newer layouts outside the record's members only if the volume was unavailable. The discarded
replicas made it merely degraded.

**Fix.** Every survey looks for them (`controller/newer_layouts.h`). A layout that a writer has used is adopted whatever the volume's
health, and without waiting for a running repair.

**What remains.** Until a controller has reached one recovered replica, a client can attach to the discarded ones, and its writes are lost at the
adoption. The restored record and both replicas are then exactly what they were before the recovery, which never reached them. No process can tell this state from that of a
volume with one node down, which must serve:

- The recovery cannot leave a mark on a reachable party. Its marks are in etcd, which forgets them, and on stores that may all be down.
- etcd does not show a restore. A copy of its data directory has the same cluster id, term and revisions as the original had.
- To refuse, an attach would need the third replica or every other store, so no volume would serve with one node down.
- An attach that asks only the stores that answer learns what a controller's next survey does, and fails in the same state: with the
  recovered replicas down.
- `force-recover` cannot wait until it has fenced the discarded replicas, because it exists for replicas that never answer.

So no fix exists.

**Cost.** One pass over the replicas in each survey.

**Tests.** `ForcedRecoveryTest.RestoredRecordIsRewrittenAlthoughItsDiscardedMembersHaveAQuorum` and
`test_restore_of_etcd_from_before_the_recovery`, whose case without a controller is expected to fail.

**Reproduction.** `force-recover` now [refuses](known6b_two_writers_after_recovery.md) the script's recovery without
`--client-stopped`. No client is connected, so the adapted script passes it.
