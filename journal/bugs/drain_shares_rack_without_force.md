# An unforced drain puts two replicas in one rack

Status: fixed

Found by a model that tested upgrades and node management.

**Symptom.** If a node restarts during a drain, replicas can end up sharing a rack, with `Health: ok`. A 10 s
restart of the rack's other node left about a third of the volumes with two replicas in one rack. Rebalancing
separates them later, if it is on.

**Cause.** Racks are checked only when the command starts. `--force` is not recorded, so each move accepts any
rack.

**Fix.** The draining key says that the drain is unforced, and its moves then add no shared rack.

**Cost.** The drain waits for a suitable node.

**Test.** `RedundancyTest.DrainSharesARackOnlyWithForce`.
