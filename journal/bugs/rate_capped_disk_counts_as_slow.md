**Fix.** The writer no longer infers headroom from utilization. It [measures](../slow-replica.md) the quorum's rate. The expected behavior
changed too: clients come first, so a disk with half its peers' rate is left behind on purpose, reported and replaced. One with 85% is kept.

**Tests.** `SaturatedPacingTest` and `FlusherPacingTest`.
