# `snapshot-load` resumes an outdated guest on an NBD disk

Status: open

Found by a model in [the independent check](../promise-check.md#attachments), on QEMU 7.2 and 10.

**Symptom.** QMP's `snapshot-save` stores a guest in a local qcow2 image, with a `devices` list that omits its writable NBD disk. QEMU exits, and another client
writes the volume. A new QEMU runs `snapshot-load` with the same list. The load succeeds, and the outdated guest reads and writes the volume, which breaks P7.
With a vhost-user disk, the load fails.

**Cause.** `ApplyToBootedHolder` in `src/gateway/guest_token.cc` does not check a writable NBD disk that the process already holds. It assumes that QEMU reverts
such a disk with the guest or refuses the snapshot. That is true of `loadvm`, but not of `snapshot-load`.

**Why it is open.** The gateway cannot tell a qcow2 disk that QEMU has reverted from a disk that `devices` omits. Refusing both would fail a valid `loadvm`
after it has replaced the guest's memory. Recognizing a qcow2 header in the volume was not tried.

**What to do.** Never omit a walbd disk from `devices`. Save a guest with `virsh save` or a migration to a file instead.

**Test.** `test_snapshot_that_omits_the_disk_is_refused_after_another_writer` in `tests/cluster/test_vm_unchecked_states.py`, whose NBD case is expected to fail.
