# A revoked node got new volumes, and counted as healthy

Status: fixed

A model that followed operators' procedures found it. `volume import` sent it the image, `status` said `ok`, and
`safe-to-stop` approved a stop that left one usable replica.

**Cause.** Only servers loaded the revocation list.

**Fix.** Every command loads it when it connects, which costs one etcd request. A revoked node is then unreachable,
with the reason in `status`.

**Test.** `test_certificate_procedures.py::test_revoked_node_gets_no_replica_and_does_not_count`.
