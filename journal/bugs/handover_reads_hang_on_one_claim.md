# A destination cannot read while the source reaches one node

Status: fixed

Found by a model that tested NBD.

**Symptom.** A handover's destination cannot read while the source reaches exactly one node. The destination
reaches three healthy nodes, and its read waits for as long as the source's partial partition lasts.

**Cause.** No quorum follows the source, so there is no barrier for the read. The fallback, a maintenance
writer, stops when any one member is claimed, and the source keeps that claim alive.

**Fix.** A standby's maintenance writer continues while the unclaimed members form a quorum. It still yields when the source returns.

**Test.** `test_destination_reads_while_the_source_reaches_one_node` in `tests/cluster/test_standby_sessions.py`.
