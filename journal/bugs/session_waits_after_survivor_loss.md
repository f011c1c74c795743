# A session waited for a forced recovery that had already run

Status: fixed

Found by the simulator (seed 2741).

**Symptom.** A forced recovery kept a replica with an empty log, whose disk was wiped 13 ms later. The old session then
waited forever, and asked for a forced recovery.

**Cause.** The session recognized a recovery only by the jump of the epoch, which none of the new replicas showed.

**Fix.** It also recognizes the jump of the generation to the clock. That covers a volume's first forced recovery.

**Test.** `RandomRunTest.FixedSeedsPassAndReachTheRarePaths`, for as long as that seed has the same run.
