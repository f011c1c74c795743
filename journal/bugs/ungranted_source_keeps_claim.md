# A former owner kept the replica that the new owner needed

Status: fixed

**Found by** a model that ran the simulator's random seeds.

**Symptom.** A handover completed while the source and one replica were cut off, and another replica was then lost. Both
gateways' requests waited for good, with two intact replicas, and the volume was never repaired.

**Cause.** The replica that knew of the handover refused the source as not granted, which reveals no later epoch. One refusal does not
stop a session, so the source kept its claim on the other replica.

**Fix.** A session that a member refuses as not granted releases its claims if the remaining members cannot form a quorum.

**Test.** `ConfinedVmTest.SourceReleasesTheReplicaThatMissedATakeover`.
