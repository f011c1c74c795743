# An unforced drain puts two replicas in one rack

Status: open

Found by a model that tested upgrades and node management.

**Symptom.** If a node restarts during a drain, replicas can end up sharing a rack, with `Health: ok`. A 10 s
restart of the rack's other node left about a third of the volumes with two replicas in one rack. Rebalancing
separates them later, if it is on.

**Cause.** Racks are checked only when the command starts. `--force` is not recorded, so each move accepts any
rack.

**Fix.** No fix has been tried yet. One option: record `--force`, and without it let no move add a shared
rack.

**Test.** `tests/reproductions/upgrade/drain_shares_rack_without_force.py`, which is expected to fail. The
result depends on timing, so a pass does not fail the suite.
