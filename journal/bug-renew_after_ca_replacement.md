# `cluster renew` after a CA replacement takes etcd down

Status: open

Found by a model that tested deployment and access control.

**Symptom.** After a CA replacement, `cluster renew` writes etcd peer certificates that do not match the
members' keys, so each member fails at its next start. Each member that gets the renewed file exits at its
next start with "private key does not match public key". Two of them end the quorum. Replacing a member fails
for the same reason.

**Cause.** The replacement's `cluster init` makes a new peer CA and new peer keys, while the machines keep
their old `etcd-peer/`. `renew` and `issue` then use keys that no member has.

**Fix.** No fix has been tried yet. One option: keep the peer CA in a replacement, or rotate it in the same
steps.

**Test.** `tests/reproductions/field/renew_after_ca_replacement.py`, which is expected to fail.
