# Two replicas on one node count as healthy

Status: open

Found by a model that tested upgrades and node management.

**Symptom.** After a disk move, two replicas on one node show as `Health: ok`. `status --check` exits 0 and
the metrics are clean, but that node's failure stops the volume. It lasts while no third node has room.

**Cause.** `AssessHealth` never compares nodes, and a separation that finds no store is dropped silently.

**Fix.** No fix has been tried yet. One option: report such a volume as degraded.

**Test.** `tests/reproductions/upgrade/two_replicas_on_one_node_ok.py`, which is expected to fail.
