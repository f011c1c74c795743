# A state without a version reads an NBD disk after another writer

Status: open

Found by a model in [the independent check](../promise-check.md#attachments), on QEMU 7.2 and 10.

**Symptom.** A guest is saved without the `dbus-vmstate` object, and another client writes its volume. Restored with `-incoming` into a QEMU that has the object, the
guest reads its NBD disk, and holds nothing. Its writes are refused. The same holds for an NBD disk that is later plugged into that VM. `snapshot-load` of such a state is
not noticed on NBD.

**Cause.** QEMU calls no `Load` for such a state. The gateway serves reads until `Load`, because QEMU itself reads an NBD disk before that call.

**Fix.** On vhost-user, where `loadvm` let the guest read and write, the gateway now notices the load: QEMU asks for a new in-flight region only after a reset, and a
driver then starts with empty rings. Rings that have been used, with no token since the last stop, outdate the guest. For NBD no signal was found. QEMU's own reads cover
a whole pflash image, so no range or count separates them from the guest's, and a time limit would pass a fast restore and fail a slow start.
Refusing those reads is no option either: until `Load` would come, this QEMU does exactly what the destination of an ordinary migration or restore does. The guest time in `/proc` is counted in
ticks and only under KVM, so it would show a running guest after its first reads.

**Cost.** On vhost-user, `loadvm` of a state without the object needs an unverified handover, even if nothing has written.

**Test.** `test_snapshot_without_a_version_is_refused_after_another_writer` in `tests/cluster/test_vm_unchecked_states.py`.
`test_restored_guest_without_a_version_does_not_read_after_another_writer` is expected to fail.
