# A recovery overfills stores with snapshots

Status: fixed

Found by a model that tested the store.

**Symptom.** The new replicas were placed on stores without room for the snapshots. The volume stayed unavailable, and another volume's writes waited.

**Cause.** The placement request had no volume id, so it counted neither the snapshots nor the data.

**Fix.** The request names the volume. The plan also checks that a survivor which has missed a resize can grow, before it changes the record.

**Cost.** A recovery without that room is refused with `no_space`.

**Test.** `NewReplicasNeedRoomForTheSnapshots` in `tests/sim/scenarios/recovery_content_test.cc`.
