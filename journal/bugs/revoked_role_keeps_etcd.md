# A revoked node, controller or administrator keeps etcd

Status: open

Found by the models that built and checked walbd, and recorded in its manual or journal.

**Symptom.** A revoked node, controller or administrator keeps etcd and the layout key. After `cluster
revoke`, the certificate still reads and writes its role's keys in etcd. The command says so. A revoked
gateway of 0.1 keeps etcd until the last such certificate is gone.

**Cause.** All certificates of such a role share one etcd user. A user for each node was
[rejected](../tls-authentication.md).

**Fix.** None. Neither option takes the layout key back.

| Option | Result |
|---|---|
| etcd's revocation list | Tried with etcd 3.4.23. Its configuration file has no documented key for the list, but `ClientTLSInfo: {CRLFile: PATH}` works, and a new list applies without a restart. The listed certificate was refused. The same key's certificate from before a `cluster renew` was still admitted, because etcd compares serial numbers, and walbd has not kept the earlier ones. An open connection kept working. The list is also a file on each member's host, where walbd runs no process. |
| A user for each certificate | Not built. etcd identifies a client by its common name alone, so every certificate must be issued again, with a name that releases 0.1 and 0.2 refuse. Nodes [restore the list of users](../gateway-confinement.md) after a loss of etcd, so theirs cannot depend on it. A controller or an administrator can create another user before the revocation. |

**Test.** `tests/reproductions/field/revoked_role_keeps_etcd.py`, which is expected to fail.
