# Revoking a renamed gateway of release 0.1 has no effect

Status: open

Found by a model that tested deployment and access control.

**Symptom.** A 0.1 gateway whose name differs from its certificate's keeps all access after `revoke`, and
shows as revoked. A gateway runs as `hv7` with a certificate that 0.1 issued to `host0`. After `cluster revoke
hv7`, `status` lists it as revoked and down, while it writes and attaches more volumes.

**Cause.** `MakeLegacyIdentity` guesses the certificate's id from the registered name, and the stores compare
the name in the certificate.

**Fix.** No fix has been tried yet. One option: have such a gateway publish its certificate's id.

**Test.** `tests/reproductions/field/renamed_gateway_survives_revocation.py`, which is expected to fail.
