# A running node had no liveness key after its clone had exited

Status: fixed

Found by a model that tested the operator's tools.

**Symptom.** A clone with a node's name and address starts while that node is paused, and yields. `status` then lists the running node as down under
`Release`, until it is restarted.

**Cause.** The clone moves the liveness key to its own lease, and revokes that when it exits. The node's own lease stays valid, so
`Registration::Refresh` had no reason to read the record again.

**Fix.** The registration already watches that key. Its deletion now schedules a check of the record.

**Test.** `RestoredLeaseTest.NodeRegistersAgainAfterACloneHasTakenItsKeysAndExited`.
