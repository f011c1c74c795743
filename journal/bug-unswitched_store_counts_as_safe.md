# A store that missed the format switch counts as current

Status: open

Found by a model that tested upgrades and node management.

**Symptom.** A node that was cut off from etcd at the switch does not vote, but `status` and `safe-to-stop`
count it. `status` shows three current replicas, and `safe-to-stop` approves another node. When that one
stops, the volume's I/O waits.

**Cause.** A store of version 1 follows the writer without counting toward a commit. `AssessVolume` ignores
the version, and the controller's surveys do not raise it.

**Fix.** No fix has been tried yet. One option: raise such a store from the controller, and report it as not
current until then.

**Test.** `tests/reproductions/upgrade/unswitched_store_counts_as_safe.py`, which is expected to fail.
