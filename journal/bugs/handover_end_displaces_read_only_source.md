# `handover end` gives a read-only source's volume to a destination that never ran

Status: fixed

Found by a model that tested the store.

**Symptom.** A VM starts while its volume is read-only. The operator runs `volume set --writable` and `handover start`, starts the destination's QEMU,
and runs `handover end` without migrating. The source's reads then wait, even after the destination has exited. It happens on both front ends.

**Cause.** By reading: the destination is writable, so it is recorded, but the record omits the source. After the handover, `Decider::UpdateDestination`
finds no attachment. `MayHavePlainSource` does not count a read-only session, so the destination becomes the owner.

**Fix.** An attached session of read-only VMs counts as a possible source, so its attach at the handover's end leaves the destination registered.
That VM gets the volume when the source has exited. It stays in the record meanwhile, which keeps every other writer out.

**Cost.** If the migration did complete, the destination's requests wait from `handover end` until the source exits.

**Test.** `tests/cluster/test_read_only_source_at_handover_end.py`.
