# A store that missed the format switch counts as current

Status: fixed

Found by a model that tested upgrades and node management.

**Symptom.** A node that was cut off from etcd at the switch does not vote, but `status` and `safe-to-stop`
count it. `status` shows three current replicas, and `safe-to-stop` approves another node. When that one
stops, the volume's I/O waits.

**Cause.** A store of version 1 follows the writer without counting toward a commit. `AssessVolume` ignores
the version, and the controller's surveys do not raise it.

**Fix.** Stores report their format version. `IsIntact` is the one rule of health, `safe-to-stop` and drains,
and excludes a store of version 1 beside a later one, and a conflicting layout.

**Cost.** Such a volume is `degraded` until the node reaches etcd. A node of release 0.2 reports no version,
and still counts.

**Test.** `RedundancyTest.StoreThatMissedTheFormatSwitchDoesNotCount`.

**Reproduction.** The script waited for format version 2, and an upgrade now ends at version 3. The adapted script accepts
both.
