# etcd has no access control until a controller reaches it

Status: open

Found by the models that built and checked walbd, and recorded in its manual or journal.

**Symptom.** After its first start or a loss of its data, etcd admits every certificate until a controller
reaches it. A restore readmits revoked gateways until then. While no controller has reached an empty etcd, a
gateway's certificate can write any key. A restored etcd also has the users of gateways that were revoked
after the backup.

**Cause.** etcd starts with authentication off, and only a controller [turns it on](tls-authentication.md).

**Fix.** None exists within walbd. etcd keeps that switch and its users in the data that was lost or restored, and no setting overrides them. It serves clients before any
process can send it a request. A running controller [ends the exposure](bug-etcd_authentication_delayed_after_loss.md) within seconds.

**Test.** `tests/reproductions/field/etcd_open_until_controller.py`, which is expected to fail.
