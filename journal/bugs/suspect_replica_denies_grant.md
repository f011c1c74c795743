# A suspect replica helped to refuse a granted VM

Status: fixed

Found by the simulator. It has not been shown on real processes.

**Symptom.** etcd was restored from before a grant, one disk was rolled back, and a confined gateway restarted. Its running VM was refused
with "is not granted", although the current replicas had the grant.

**Cause.** The writer stops once the members that deny its grant leave no quorum. Two members of the restored layout denied it: one that had
missed the grant, and the suspect one, which had lost it.

**Fix.** A suspect replica refuses such a gateway as suspect, so the writer waits for the other members.

**Test.** `ConfinementTest.SuspectReplicaDoesNotDenyAGrantThatItHasLost`.
