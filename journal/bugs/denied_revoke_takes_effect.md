# A revocation that reported a denial took effect, unaudited

Status: fixed

A model that followed operators' procedures found it. It took `cluster revoke` with a node's configuration.

**Cause.** A node may write the certificate list, to restore it. Only the audit line and etcd's users were denied.

**Fix.** `cluster revoke` and `gateway remove` check the role before they write anything.

**Test.** `test_certificate_procedures.py::test_denied_revocation_changes_nothing`.
