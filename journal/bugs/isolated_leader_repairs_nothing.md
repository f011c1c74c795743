# A leader that reached no store kept leading

Status: fixed

Found by a model that tested a fleet.

**Symptom.** A controller that was cut off from the stores, but not from etcd, repaired nothing beside a healthy standby. `status` blamed space or a quorum.

**Cause.** The election depended on etcd and the certificate alone.

**Fix.** A leader resigns, and stays out of the election for 5 s, if most stores of nodes with a lease have not answered it for 20 s and another controller is running. That time exceeds a dead node's lease. `status` says when the controller cannot reach nodes that answer the command.

**Cost.** Controllers that are all cut off take turns.

**Test.** `ControllerTest.LeaderThatReachesNoStoreYieldsOnlyToAStandby`.
