# A destination cannot read while the source reaches one node

Status: open

Found by a model that tested NBD.

**Symptom.** A handover's destination cannot read while the source reaches exactly one node. The destination
reaches three healthy nodes, and its read waits for as long as the source's partial partition lasts.

**Cause.** No quorum follows the source, so there is no barrier for the read. The fallback, a maintenance
writer, stops when any one member is claimed, and the source keeps that claim alive.

**Fix.** No fix has been tried yet. One option: continue if the unclaimed members form a quorum.

**Test.** `tests/reproductions/nbd/handover_reads_hang_on_one_claim.py`, which is expected to fail.
