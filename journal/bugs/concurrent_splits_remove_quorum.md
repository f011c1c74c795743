# Concurrent splits remove a quorum

Status: open

Found by a model that tested large clusters.

**Trigger.** Plain use: the upgrade from release 0.3, with a large catalog or several stores on each node.

**Symptom.** Upgrade 6 nodes with 8 stores each and 20,000 volumes. Keep 600 volumes under load for 60 s after the format has risen.
Expected: at most one store of a volume is closed at a time. Observed: several pairs of stores that share volumes are closed together, for 1
to 2 s, and requests wait as long. A full store takes longer to reopen than these empty ones.

**Cause.** `WaitUntilStoreMayRestart` (`src/node/split_schedule.cc`) has only a random delay and a check, without mutual exclusion. The
check surveys the stores first and then lists every volume, so its evidence is as old as that listing takes. The delay grows with the number
of nodes, not of stores.

**Attempts.** None. An untried fix: hold a lock in etcd from the check until the store serves again.

**Test.** `tests/reproductions/fleet/concurrent_splits_remove_quorum.py` is expected to fail.
