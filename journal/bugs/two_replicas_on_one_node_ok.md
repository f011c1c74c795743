# Two replicas on one node count as healthy

Status: fixed

Found by a model that tested upgrades and node management.

**Symptom.** After a disk move, two replicas on one node show as `Health: ok`. `status --check` exits 0 and
the metrics are clean, but that node's failure stops the volume. It lasts while no third node has room.

**Cause.** `AssessHealth` never compares nodes, and a separation that finds no store is dropped silently.

**Fix.** Such a volume is `degraded`, with a problem line. `status` warns of a shared rack if the cluster has
three racks.

**Cost.** None.

**Test.** `RedundancyTest.TwoReplicasOnOneNodeAreDegraded`.
