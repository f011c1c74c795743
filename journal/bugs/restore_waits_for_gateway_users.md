# A catalog restore waits for the gateways' etcd users

Status: open

Found by a model that tested large clusters.

**Trigger.** One ordinary fault (the loss of etcd), in a cluster with hundreds of gateways.

**Symptom.** Issue certificates for 700 gateways. Replace etcd with an empty one, run `catalog restore` for one volume, and restart a
gateway 5 s later. Expected: the restore takes a few seconds, and the gateway runs, as with 10 certificates. Observed: the restore prints
nothing for 78 to 111 s, or 173 s with 1,000 gateways. The gateway exits after 20 s, and says that its certificate is revoked or has no
user. `status` says `etcd has no walbd cluster` meanwhile.

**Cause.** `InitializeOrGetClusterId` (`src/cli/cluster_client.cc`) records the cluster's id only after the whole access policy. That
creates the users one at a time, with about 14 requests each (`src/metadata/access_policy.cc`), and each request gets slower as they grow:
100 users took 7 s at first, and 45 s at 900.

**Related.** By reading, a node that restarts meanwhile waits for that id, and so does the first start of a new cluster.

**Attempts.** None. An untried fix: record the id and restore the records once authentication is on, and create the gateways' users
afterwards. Share one role for their reads. Let a gateway wait while the id is absent.

**Test.** `tests/reproductions/fleet/restore_waits_for_gateway_users.py` is expected to fail. It checks only the duration.
