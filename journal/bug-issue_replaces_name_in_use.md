# `cluster issue` makes a second key for a name in use

Status: open

Found by a model that tested deployment and access control.

**Symptom.** `cluster issue` accepts a name in use if its subdirectory is gone. `revoke` then misses one
certificate, or the running gateway is revoked. Once the name's subdirectory has been moved or deleted,
`issue` makes another key without a warning. `revoke` of an NBD client then exits 0 while the first
certificate still reads volumes. A second gateway of the name exits, but a controller revokes the one that
runs.

**Cause.** `CheckNameIsFree` looks only for the directory, and only gateways are recorded as issued. A gateway
reports its certificate before it has claimed its name.

**Fix.** No fix has been tried yet. One option: record every issued certificate, and revoke all of a name.

**Test.** `tests/reproductions/field/issue_replaces_name_in_use.py`, which is expected to fail.
