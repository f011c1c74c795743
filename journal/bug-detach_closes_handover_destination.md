# An unforced `detach` disconnects a handover's destination

Status: open

Found by a model that tested deployment and access control.

**Symptom.** `detach` without `--force` disconnects a handover's plain client that has only read. `volume
detach --from` the destination's gateway exits 0 and closes the client's connection.

**Cause.** A standby session has no claim and no record, so `IsUsedByGateway` misses it.

**Fix.** No fix has been tried yet. One option: require `--force` for the destination of an open handover.

**Test.** `tests/reproductions/field/detach_closes_handover_destination.py`, which is expected to fail.
