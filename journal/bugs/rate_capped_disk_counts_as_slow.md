# A rate-capped disk is dropped as far slower

Status: fixed

Found by the models that built and checked walbd, and recorded in its manual or journal.

**Symptom.** Among disks with an IOPS cap, one with half the cap falls behind. The writer stops waiting for
that replica, and the volume is degraded under load.

**Cause.** A store's utilization omitted its journal writes, so the peers look idle.

**Fix.** The writer no longer infers headroom from utilization. It [measures](../slow-replica.md) the quorum's rate. The expected behavior
changed too: clients come first, so a disk with half its peers' rate is left behind on purpose, reported and replaced. One with 85% is kept.

**Tests.** `SaturatedPacingTest` and `FlusherPacingTest`.
