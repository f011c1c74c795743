# `cluster revoke` reports a revocation, and the name's new certificate stays valid

Status: open

Found by a model that tested the store.

**Symptom.** An administrator's name is revoked and issued again. Another administrator, who has no cluster directory, revokes the name. The
command reports the revocation as recorded, but the stores still admit the new certificate, which can create volumes. For an `nbd-client`, the
same steps print `Revoked` and exit 0.

**Cause.** `IssueCertificates` writes only a gateway's certificate to etcd. Those of other roles stay in `certificates.txt` until a command
runs with the cluster directory's configuration. `FindCertificates` finds no valid certificate of the name in etcd, and returns the revoked
one, as for a repeated command.

**Fix.** No fix has been tried yet. `issue` could publish every role, and `revoke` could say that it has revoked nothing new.

**Test.** `tests/cluster/test_revocation_of_reused_name.py`, whose trigger is expected to fail.
