# Replacing the CA of an upgraded cluster stops every volume

Status: open

Found by a model that tested deployment and access control.

**Symptom.** Replacing the CA stops all I/O of gateways that still have 0.1 certificates, with `Health: ok`.
Issuing every name again confines such a gateway without granting it anything. Its I/O stops when the second
node restarts, and `status` still calls it unconfined.

**Cause.** Only `reissue` grants a gateway its attached volumes. The old CA's certificates stay in the list of
issued ones, and `GetAccess` reports the widest.

**Fix.** No fix has been tried yet. One option: a command for the replacement that keeps each gateway's
access.

**Test.** `tests/reproductions/field/ca_replacement_drops_volumes.py`, which is expected to fail.
