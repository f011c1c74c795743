# A read hangs if each replica has another bad block in its range

Status: fixed

Found by a model that tested repair and recovery.

**Symptom.** A read hangs if each replica has a different unrepairable sector in its range. Each block has two
intact copies and can be read alone. Sixteen such reads of 1 MiB stop all reads of the volume.

**Cause.** `ReadDispatcher` drops a whole reply that has a damaged block, and retries without a limit.

**Fix.** `BlockMerger` keeps the intact blocks of each reply, and the read completes when none is missing. A
handover destination's quorum reads had the same mistake, and use it too. Blocks are linearizable one by one, so
they may come from different replicas.

**Test.** `ReplicaReadTest.S9ReadMergesTheIntactBlocksOfSeveralReplicas` and
`S9QuorumReadMergesTheIntactBlocksOfSeveralReplicas`.
