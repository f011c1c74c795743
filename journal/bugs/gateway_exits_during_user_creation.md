# A starting gateway exits while a controller creates its etcd user

Status: fixed

Found by `test_killed_cluster_of_an_earlier_version_starts_with_all_its_data[v2]`, once, on a loaded machine.

**Symptom.** A gateway and a controller start together, and etcd has the cluster's keys but not the gateway's user.
The gateway exits with "etcdserver: permission denied".

**Cause.** `ApplyAccessPolicy` [enables authentication](etcd_authentication_delayed_after_loss.md) before it creates
the gateways' users, and grants a user's reads before its writes. So a gateway's first read can succeed and a later
request be denied. Only the first read, in `JoinCluster`, waited for the user. A denial of the second read of the cluster
id, or of the claim of the name, was fatal. The permissions are those of release 0.2, so an upgrade that keeps etcd's
users does not cause this.

**Fix.** Both steps retry a denial for up to 20 s, as `JoinCluster` does. The other steps of the start already retried.

**Cost.** A gateway whose certificate is revoked between those requests exits 20 s later.

**Test.** `test_starting_gateway_waits_until_its_user_has_all_permissions`.
