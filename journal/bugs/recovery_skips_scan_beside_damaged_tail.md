# A forced recovery keeps a failing disk without reading it if its last write is damaged

Status: fixed

Found by a model that tested [the scan of both candidates](recovery_keeps_failing_disk.md).

**Symptom.** C is lost, and a write reaches only A. A's disk damages that write and 256 acknowledged blocks, which B has intact.
[No attach completes](damaged_tail_blocks_attach.md), so the operator runs `force-recover`. The plan keeps A, and states the damaged write but no
damaged block. Reads of the 256 blocks fail afterwards. If a scrub has read them first, A repairs them from B and nothing is lost.

**Cause.** `ListAlternatives` omitted a member with a lower log unless the members could start an epoch. A's damaged write prevents that, so nothing was scanned.

**Fix.** The command scans whenever another member can serve, whatever its log. That makes A repair its blocks, and the finder's script passes on real processes.
It [refuses](recovery_refused_beside_outdated_block.md) only if the logs are or would become equal, as before.

**Cost.** Those recoveries read both replicas too.

**Test.** `ResyncDamageTest.S9ForcedRecoveryScansASurvivorWithADamagedUncommittedEntry`.
