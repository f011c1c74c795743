# A node restart gave a connected plain client's volume to another gateway

Status: fixed

Found by a model that tested NBD.

**Symptom.** After all nodes restarted, a waiting client of another gateway attached, and the owner's write failed.

**Cause.** A plain client's claim exists only in the replicas' memory, so the first attach after a restart won.

**Fix.** For 2 s after its store starts, a replica answers other clients' probes as if the last plain session still owned it. That
session retries every 500 ms. After an unclean stop it is 7 s: the simulator showed that 2 s is too short after a power cut, which the
session notices only by silence. Forced attaches, maintenance and volumes that a VM has do not wait.

The cost: a replica does not record a detach, so a new client may wait that long after a quorum's restart even if the volume is free.
An owner that cannot reach the restarted nodes in that time counts as silent.

**Test.** `SessionTest.ConnectedPlainClientKeepsItsVolumeWhenAllNodesRestart`.
