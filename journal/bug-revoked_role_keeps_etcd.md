# A revoked node, controller or administrator keeps etcd

Status: open

Found by the models that built and checked walbd, and recorded in its manual or journal.

**Symptom.** A revoked node, controller or administrator keeps etcd and the layout key. After `cluster
revoke`, the certificate still reads and writes its role's keys in etcd. The command says so. A revoked
gateway of 0.1 keeps etcd until the last such certificate is gone.

**Cause.** All certificates of such a role share one etcd user. A user for each node was
[rejected](tls-authentication.md).

**Fix.** No fix has been tried yet.

**Test.** `tests/reproductions/field/revoked_role_keeps_etcd.py`, which is expected to fail.
