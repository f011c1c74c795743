**Fix.** The writer [paces](../slow-replica.md) a volume to no less than 80% of the quorum's rate, and only for a nearly equal member.

**Tests.** `OpenLoopPacingTest` and `SaturatedPacingTest` in the simulator. The `tail-slow-*` rows of `bench/run` measure real processes.
