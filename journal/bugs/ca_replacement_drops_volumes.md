# Replacing the CA of an upgraded cluster stops every volume

Status: fixed

Found by a model that tested deployment and access control.

**Symptom.** Replacing the CA stops all I/O of gateways that still have 0.1 certificates, with `Health: ok`.
Issuing every name again confines such a gateway without granting it anything. Its I/O stops when the second
node restarts, and `status` still calls it unconfined.

**Cause.** Only `reissue` grants a gateway its attached volumes. The old CA's certificates stay in the list of
issued ones, and `GetAccess` reports the widest.

**Fix.** The procedure starts with `cluster init --replaces`, which refuses while a gateway has a certificate of 0.1.

**Cost.** Those gateways are reissued and restarted first.

**Test.** `test_authority_is_not_replaced_beside_a_certificate_of_release_0_1` in `tests/cluster/test_certificate_names.py`.

**Reproduction.** The script waited for format version 2 and followed the old procedure. The adapted script accepts version 3
and runs `cluster init --replaces`, which is refused. It then reissues and restarts the gateway, and replaces the CA.
