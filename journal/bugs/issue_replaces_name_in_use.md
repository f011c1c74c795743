# `cluster issue` makes a second key for a name in use

Status: fixed

Found by a model that tested deployment and access control.

**Symptom.** `cluster issue` accepts a name in use if its subdirectory is gone. `revoke` then misses one
certificate, or the running gateway is revoked. Once the name's subdirectory has been moved or deleted,
`issue` makes another key without a warning. `revoke` of an NBD client then exits 0 while the first
certificate still reads volumes. A second gateway of the name exits, but a controller revokes the one that
runs.

**Cause.** `CheckNameIsFree` looks only for the directory, and only gateways are recorded as issued. A gateway
reports its certificate before it has claimed its name.

**Fix.** The certificate list has the certificates of every role that can be revoked. `issue` refuses a name that
has a valid one, and `revoke` ends all of a name. A certificate that an earlier release issued for another role
than a gateway is still found only by its directory.

A first version also let `issue` in a new CA's directory act as the old CA's administrator, so it refused every
name of a CA replacement.

**Cost.** Deleting a name's directory no longer frees the name. Revoke it first.

**Test.** `test_name_stays_in_use_without_its_directory` in `tests/cluster/test_certificate_names.py`.
