# Revoking a renamed gateway of release 0.1 has no effect

Status: fixed

Found by a model that tested deployment and access control.

**Symptom.** A 0.1 gateway whose name differs from its certificate's keeps all access after `revoke`, and
shows as revoked. A gateway runs as `hv7` with a certificate that 0.1 issued to `host0`. After `cluster revoke
hv7`, `status` lists it as revoked and down, while it writes and attaches more volumes.

**Cause.** `MakeLegacyIdentity` guesses the certificate's id from the registered name, and the stores compare
the name in the certificate.

**Fix.** The gateway states its certificate's name in its record, and `status` judges that certificate. `revoke`
refuses the gateway's name, and prints the certificate's name with all its users. Revoking it unasked was
rejected, because other gateways may share it.

**Test.** `test_renamed_gateway_is_revoked_by_the_name_of_its_certificate` in `tests/cluster/test_certificate_names.py`.

**Reproduction.** The script waited for format version 2, and its `revoke hv7` is now refused. The adapted script accepts
version 3 and then revokes `host0`, which must end the gateway's I/O.
