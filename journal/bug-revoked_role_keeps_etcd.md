# A revoked node, controller or administrator keeps etcd

Status: open

Found by the models that built and checked walbd, and recorded in its manual or journal.

**Symptom.** A revoked node, controller or administrator keeps etcd and the layout key. After `cluster
revoke`, the certificate still reads and writes its role's keys in etcd. The command says so. A revoked
gateway of 0.1 keeps etcd until the last such certificate is gone.

**Cause.** All certificates of such a role share one etcd user. A user for each node was
[rejected](tls-authentication.md).

**Fix.** No fix has been tried. etcd identifies a client by its common name alone, so a user for each certificate needs every certificate to be issued again.
It would not hold a controller or an administrator, who can create another user before the revocation. etcd's revocation list is a file on each member's host, where walbd
runs no process. Neither would take the layout key back.

**Test.** `tests/reproductions/field/revoked_role_keeps_etcd.py`, which is expected to fail.
