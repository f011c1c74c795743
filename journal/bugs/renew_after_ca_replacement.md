# `cluster renew` after a CA replacement takes etcd down

Status: fixed

Found by a model that tested deployment and access control.

**Symptom.** After a CA replacement, `cluster renew` writes etcd peer certificates that do not match the
members' keys, so each member fails at its next start. Each member that gets the renewed file exits at its
next start with "private key does not match public key". Two of them end the quorum. Replacing a member fails
for the same reason.

**Cause.** The replacement's `cluster init` makes a new peer CA and new peer keys, while the machines keep
their old `etcd-peer/`. `renew` and `issue` then use keys that no member has.

**Fix.** `cluster init --replaces` keeps the peer CA, and the procedure installs each member's new peer key with its
other files.

**Test.** `test_renewed_peer_certificate_of_a_new_authority_is_valid_for_the_old_members` in
`tests/cluster/test_certificate_rotation.py`.

**Reproduction.** The script followed the old procedure, without `--replaces`, which still has this result. The adapted
script follows the current one.
