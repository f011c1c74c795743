# A handover's destination reads older data after a volume's second forced recovery

Status: fixed

Found by a model that tested the store.

**Symptom.** A volume has been through `force-recover` before. One node stops. A VM then starts, writes a block and migrates, and its
destination reads that block. The other two disks are lost. After `force-recover`, the running destination keeps its disk and reads the
block's earlier content, on NBD and on vhost-user. After a volume's first recovery, it is refused.

**Cause.** A standby session [detects a recovery](known19_recovery_readmits_vm.md) by `HasRecoveryGenerationJump`, which needs a step of
10^9 generations. A recovery's generation is the Unix time in milliseconds, so a second one within 11.6 days makes a smaller step. The step
before format version 3, which is 1,000, is too small as well: with one gateway left at 0.2, a first recovery had the same result on both
front ends. No test covers that case.

**Fix.** The standby also counts a step of 1,000 generations that keeps at most one member, which every recovery of this release and of 0.2
makes. `catalog rebuild` makes that step too, but keeps the members. The change only stops sessions.

**Test.** `tests/cluster/test_repeated_forced_recovery.py`. Without the fix, it failed in 4 of 6 runs.
