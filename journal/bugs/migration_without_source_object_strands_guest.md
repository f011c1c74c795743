# A migration from a QEMU without the vmstate object hangs the guest's disk

Status: open

Found by a model that tested virtual machines.

**Trigger.** Plain QEMU: the source runs with arguments from release 0.3, and the destination with the output of this release's `attach-args
--memory`.

**Symptom.** Migrate from a QEMU without the `dbus-vmstate` object to one with it, with `return-path`. Expected: the migration fails.
Observed: it completes. On vhost-user every request waits, and on NBD every write. The volume has no attachment once the source has exited.

**Cause.** `src/gateway/vm_registry_migration.cc` takes a connected relay as proof that a token will arrive, and QEMU calls no `Load` for a
section that the stream lacks.

**Related.** [state_without_version_is_served](state_without_version_is_served.md) is the same gap for a saved state.

**Attempts.** None. An untried fix: refuse an incoming VM at its handshake if the volume's holder has never been connected to a relay. The
holder's entry could have that flag.

**Test.** `tests/reproductions/vm/migration_without_source_object_strands_guest.py` is expected to fail.
