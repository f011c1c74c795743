# An unforced `detach` disconnects a handover's destination

Status: fixed

Found by a model that tested deployment and access control.

**Symptom.** `detach` without `--force` disconnects a handover's plain client that has only read. `volume
detach --from` the destination's gateway exits 0 and closes the client's connection.

**Cause.** A standby session has no claim and no record, so `IsUsedByGateway` misses it.

**Fix.** Without `--force`, `detach` does not end the grant of an incomplete handover's destination. The cost: it also refuses
if that gateway has no client, until `handover end`.

**Test.** `test_detach_of_a_handover_destination_needs_force` in `test_grants.py`.
