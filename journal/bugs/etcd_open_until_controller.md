# etcd has no access control until a controller reaches it

Status: partly fixed

Found by the models that built and checked walbd, and recorded in its manual or journal.

**Symptom.** After its first start or a loss of its data, etcd admits every certificate until a controller
reaches it. A restore readmits revoked gateways until then. While no controller has reached an empty etcd, a
gateway's certificate can write any key. A restored etcd also has the users of gateways that were revoked
after the backup.

**Cause.** etcd starts with authentication off, and only a controller [turns it on](../tls-authentication.md).

**Fix.** While authentication is off, etcd lets any client manage its users (`IsAdminPermitted` in `server/auth/store.go`). So if the cluster's
id is absent in two checks, 7 s apart, the first live node creates the users from the list that the stores have restored, and enables
authentication. A running controller [acts sooner](etcd_authentication_delayed_after_loss.md). The node must create the gateways' users
first, because it loses that right with its last request.

**Cost.** One read of etcd by each node every 7 s.

**What remains.** The time until then, an etcd that neither a controller nor a node reaches, and revoked gateways after a restore, whose users a node
may not delete. No complete fix exists within walbd. etcd keeps that switch and its users in the data that was lost or restored, and no setting
overrides them. It serves clients before any process can send it a request.

**Tests.** `test_node_enables_authentication_after_a_loss_without_a_controller`. `tests/reproductions/field/etcd_open_until_controller.py`, which
stops the nodes too, is expected to fail.
