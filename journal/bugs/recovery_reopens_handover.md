# A recovery undoes the completion of a handover

Status: fixed

Found by the models that built and checked walbd, and recorded in its manual or journal.

**Symptom.** If the survivor of `force-recover` missed a handover or takeover that has not been ended, it records the source again. A new VM
at the destination waits until `volume handover end`. The simulator also saw an ended attachment return without `force-recover`, when a restore
of etcd and three lost or old disks removed every copy of its end (seed 2719621).

**Cause.** The ownership record is stored with the replicas, so it returns to the survivor's state.

**Fix.** A new client [succeeded the recorded VM](recovery_restores_ended_attachment.md) only without a handover. Now a VM that boots at the
destination does so too, and completes the handover, as a takeover would. The recorded VM could not attach again anyway. A guest that is migrated or
restored, or may still turn out to be, has `requires_handover` and stays refused, also after the new VM has exited.

The simulator's case has lost all three disks' state, which no promise covers.

**Cost.** None. A plain client still waits for `handover end` or a takeover.

**Tests.** `OwnershipPolicyTest.OnlyABootingVmAtTheDestinationSucceedsARecoveredSource` and `tests/cluster/test_recovery_under_handover.py`.
