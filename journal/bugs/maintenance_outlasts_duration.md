# A restart of etcd starts a maintenance's duration again

Status: fixed

Found by a model that tested upgrades and node management.

**Symptom.** An etcd restart starts a maintenance's duration again. A dead node's replicas are replaced later
than the duration says.

**Cause.** The duration is only a lease's time to live, which etcd resets.

**Fix.** The key has the remaining seconds. The leader counts them down and deletes the key, and rewrites it
every 5 minutes.

**Cost.** One read of etcd a second during a maintenance. If etcd and the leader both restart, it lasts up to
5 minutes longer, plus their outage.

**Test.** `RedundancyTest.MaintenanceEndsOnTimeAlthoughEtcdExtendsItsLease`.
