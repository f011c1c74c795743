# A snapshot rotation exhausts etcd's quota

Status: open

Found by a model that tested large clusters.

**Trigger.** Plain use: a rotation of the snapshots of many volumes that have many, within etcd's history of 5 to 10 minutes.

**Symptom.** On 24 volumes with 255 snapshots, create the next snapshot and delete the oldest through the API, up to 30,000 times. That
stands for a part of one pass over 40,000 volumes. Then kill a node. Expected: the rotation completes or is slowed, and the node's replicas
are replaced. Observed: after 23,000 rotations and 130 to 220 s, the database has 2 GiB and etcd raises `NOSPACE`, with under 1 MB of live
records. Requests fail with `no_space`, and the dead node's replicas are not replaced. By arithmetic, 40,000 such volumes leave room for
only 10,000 rotations.

**Cause.** A volume's snapshots are in its record, which a rotation writes three times: 80 KB of history. The generated `etcd.yml`
(`src/config/config_text.cc`) keeps the default quota and compacts only by time. Nothing limits the rate, and the manual gives no sizing
rule.

**Related.** Every grant, setting and step of a repair rewrites the whole record too.

**Attempts.** None. An untried fix: give each snapshot its own key. Or let the leader compact when the database nears its quota, and raise
that quota.

**Test.** `tests/reproductions/fleet/snapshot_rotation_exhausts_etcd_quota.py` is expected to fail. It divides the quota and the number of
rotations by 32.
