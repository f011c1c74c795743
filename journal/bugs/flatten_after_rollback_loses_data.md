# A flatten after a rollback copies nothing

Status: fixed

Found by a model that tested the operator's tools.

**Symptom.** A node was down while a clone was rolled back, and a flatten began before its replica had caught up. The flatten succeeded, and all inherited
blocks read as zeros.

**Cause.** The flatten took any block that one replica had as no hole for copied. A rollback makes holes again, and that replica had missed it.

**Fix.** The flatten samples a quorum after it is recorded, and accepts only replicas that have committed that seq.

**Cost.** None.

**Test.** `FlattenTest.P9ReplicaThatHasMissedARollbackProvesNoCopy`.
