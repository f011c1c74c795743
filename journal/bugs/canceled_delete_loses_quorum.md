# A canceled deletion removed replicas

Status: fixed

Other script: `canceled_delete_removes_replica`.

**Found by** a model that ran leads from a reading of the code.

**Symptom.** `volume delete` exited 1 because a client had regained one claim, and one or two replicas were gone. The volume needed `force-recover`.

**Cause.** The deletion of each replica was also its vote. The cancellation could neither undo one nor overtake a request in a paused node's socket.
It also made a `recovering` record `active`.

**Fix.** Two phases. `PrepareDeletionRequest` has the checks of a deletion, and only journals that writers up to the record's generation are refused. Any
later layout ends that, so the cancellation's generation undoes it in either order of arrival. Replicas are deleted after the tombstone. If etcd loses
the deletion between the phases, `status` shows the volume as unavailable, and the controller writes the next generation. A `recovering` record keeps
its state until it is removed.

**Rejected.** A flag in the layout: writers carry layouts, so it would reach replicas without their check for a client.

**Cost.** One more journal write on each replica. The request needs format version 3; until the switch, a deletion works as in 0.2.

**Tests.** `DeletionTest` in the simulator, and `VolumeDeletionTest.CanceledDeletionDoesNotFinishAForcedRecovery`.
