# A recovery undoes the completion of a handover

Status: open

Found by the models that built and checked walbd, and recorded in its manual or journal.

**Symptom.** If the survivor of `force-recover` missed a handover or takeover that has not been ended, it records the source again. A new VM
at the destination waits until `volume handover end`. The simulator also saw an ended attachment return without `force-recover`, when a restore
of etcd and three lost or old disks removed every copy of its end (seed 2719621).

**Cause.** The ownership record is stored with the replicas, so it returns to the survivor's state.

**Fix.** None. A new client [succeeds the recorded VM](bug-recovery_restores_ended_attachment.md) only without a handover. Under one, a VM can register
before its gateway knows whether it is a migration's destination, which would have the caches of the lost writes.

**Test.** `tests/reproductions/vm/recovery_reopens_handover.py`, which is expected to fail.
