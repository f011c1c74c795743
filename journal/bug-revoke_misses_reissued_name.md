# `cluster revoke` reports a revocation, and the name's new certificate stays valid

Status: fixed

Found by a model that tested the store.

**Symptom.** An administrator's name is revoked and issued again. Another administrator, who has no cluster directory, revokes the name. The
command reports the revocation as recorded, but the stores still admit the new certificate, which can create volumes. For an `nbd-client`, the
same steps print `Revoked` and exit 0.

**Cause.** `IssueCertificates` writes only a gateway's certificate to etcd. Those of other roles stay in `certificates.txt` until a command
runs with the cluster directory's configuration. `FindCertificates` finds no valid certificate of the name in etcd, and returns the revoked
one, as for a repeated command.

**Fix.** `issue` copies the list to etcd whenever it reuses a name. A certificate that was issued without etcd exists only in the cluster
directory, and no other administrator can know it. So `revoke` states when it has only repeated a revocation, and names that case.

**Test.** `tests/cluster/test_revocation_of_reused_name.py`.
