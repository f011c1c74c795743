# Discarded replicas replaced a recovered volume

Status: fixed

**Found by** a model that followed leads from reading the code.

**Symptom.** After two losses of etcd and a `force-recover`, a brief loss of the quorum made the controller adopt the discarded
replicas' layout and delete the recovered ones.

**Cause.** The recovery skipped 1,000 generations to get ahead of layouts that it could not see. `catalog rebuild` and an earlier
recovery skip as many, so the discarded replicas had generation 1004 and the recovery 1001.

**Fix.** A recovery's generation is at least the Unix time in milliseconds. Every comparison of generations (in replicas, writers,
the controller, deletions and `catalog rebuild`) then prefers the latest recovery. A recovery id in the layout was rejected: it cannot
order two recoveries that know nothing of each other.

For recoveries of release 0.2, or before format version 3, the epochs tell the two apart: a replica that is no member and whose epoch is
a recovery behind a member's is adopted by neither the controller nor `force-recover`. That needs one recovered replica that answers. Once the
volume is healthy, the controller raises its generation above the discarded replicas', and deletes them.

**Cost.** Generations and epochs are large after a recovery; an epoch exceeds 2⁵³, so a JSON reader that uses doubles rounds it. Two recoveries
of one volume are ordered only if the clocks of the machines that run them differ by less than the time between them. It needs format version 3,
because release 0.2 derives epochs from 32 bits of the generation.

**Tests.** `ForcedRecoveryTest.DiscardedLayoutOfAHigherGenerationIsNotAdopted` and `RecoverySupersedesARestoredRecordThatSkippedGenerations`.

**Reproduction.** `force-recover` now [refuses](known6b_two_writers_after_recovery.md) the script's recovery without
`--client-stopped`. No client is connected, so the adapted script passes it.
