# An unverified restore cannot be repeated

Status: open

Found by a model that tested virtual machines.

**Trigger.** A first `virsh restore` under `handover start --unverified` fails for any reason after QEMU has started, and the operator
repeats it.

**Symptom.** Start the handover, start a QEMU with `-incoming`, and end it before it loads anything. Restore the state in a second QEMU.
Expected: the second attempt works, or QEMU fails to start with a clear message. Observed: the restore succeeds and every request waits.
`volume info` advises `handover start --unverified`, which exits 1 with "has an open handover; end it first".

**Cause.** `src/writer/ownership_policy.cc` uses up the admission at the first QEMU's handshake. `src/gateway/vm_registry_migration.cc`
still takes the open handover for an admission, so it lets the second QEMU start.

**Attempts.** None. An untried fix: return the admission if its holder leaves without a write, or let `handover start --unverified` renew
it.

**Test.** `tests/reproductions/vm/unverified_restore_cannot_be_repeated.py` is expected to fail.
