# A restart of etcd starts a maintenance's duration again

Status: open

Found by a model that tested upgrades and node management.

**Symptom.** An etcd restart starts a maintenance's duration again. A dead node's replicas are replaced later
than the duration says.

**Cause.** The duration is only a lease's time to live, which etcd resets.

**Fix.** No fix has been tried yet. One option: store the end time in the key.

**Test.** `tests/reproductions/upgrade/maintenance_outlasts_duration.py`, which is expected to fail.
