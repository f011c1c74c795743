# `cluster revoke` reports a revocation, and the name's new certificate stays valid

Status: partly fixed

Found by a model that tested the store.

**Symptom.** An administrator's name is revoked and issued again. Another administrator, who has no cluster directory, revokes the name. The
command reports the revocation as recorded, but the stores still admit the new certificate, which can create volumes. For an `nbd-client`, the
same steps print `Revoked` and exit 0.

**Cause.** `IssueCertificates` writes only a gateway's certificate to etcd. Those of other roles stay in `certificates.txt` until a command
runs with the cluster directory's configuration. `FindCertificates` finds no valid certificate of the name in etcd, and returns the revoked
one, as for a repeated command.

**Fix.** `issue` copies the list to etcd whenever it reuses a name.

**What remains.** A certificate that was issued without etcd, as with `--offline`, exists only in the cluster directory, and no other
administrator can know it. `revoke` still reports the revocation as recorded, and the certificate stays valid. A note names that case, which is only a warning.

**Test.** `tests/cluster/test_revocation_of_reused_name.py`. Its case of an unpublished offline certificate is expected to fail.
