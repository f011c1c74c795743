# A long queue of repairs starved the controller

Status: fixed

Found by a model that tested a fleet of 600 nodes.

**Symptom.** After the loss of 120 nodes of one rack, the leader used a whole core, lost its lease, and replaced about a hundred of 24,000 replicas.

**Cause.** 5 ms after any repair had ended, the scheduler ranked every store for every queued volume, only to find that the best store had no free slot.

**Fix.** A pass makes at most 64 placements, and the next pass continues it unless a slot has become free. The delay between passes grows with their work ([design](../repair-progress.md)).

**Cost.** With 24,000 queued repairs, a free slot stays unused for up to 30 ms instead of 5.

**At full size.** One run with 600 nodes, at a load average of 90 on 32 cores, replaced 1,902 replicas in 70 s, and the controller kept the lead with 53% of a core. The first
reproduction requires 3,000, so it failed there. On the idle machine, one run replaced 11,025 replicas in 70 s, and passed.

**Test.** `ControllerTest.PassOverRepairsWithBusyTargetsHasBoundedWork`.
