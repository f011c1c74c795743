# Two nodes run under one name without an error

Status: open

Found by a model that tested upgrades and node management.

**Symptom.** Two machines with one node's directory can both keep running, unreported, and its replicas are
replaced. After the original restarts once, both run and overwrite the node's record in turn.

**Cause.** `CheckNodeName` accepts a record with a common advertised address, even under another live lease.

**Fix.** No fix has been tried yet. One option: identify the process in its live key, as gateways do.

**Test.** `tests/reproductions/upgrade/duplicate_node_name_flaps.py`, which is expected to fail. The result
depends on timing, so a pass does not fail the suite.
