# Servers exit at their start if etcd's certificate has expired

Status: fixed

Found by a model that read the code, and shown by one that tested it.

**Symptom.** A node, gateway or controller that starts while etcd's certificate has expired exits, and does not wait for etcd. Only a
supervisor brings it back after the renewal.

**Cause.** The failed handshake has the code `kPermissionDenied`, which `JoinCluster` treats as permanent.

**Fix.** For etcd, a certificate outside its validity period counts as an outage. The connection is still refused.

**Test.** `test_servers_wait_until_an_expired_certificate_of_etcd_is_renewed`.
