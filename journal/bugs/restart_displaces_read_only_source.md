# A gateway restart gives a read-only source's volume to a destination that never ran

Status: fixed

**Resolution.** A read-only VM is now a holder in the ownership record, like any other VM ([design](../guest-versions.md)). Tested
by `test_reader_keeps_its_disk_after_the_volume_has_become_writable` in `tests/cluster/test_vm_read_only.py`. The rest of this
file describes the earlier design and its tests.

Found by a model that tested the store.

**Symptom.** A VM starts while its volume is read-only. The operator runs `volume set --writable` and `handover start`, starts the destination's QEMU,
and runs `handover end` without migrating. If the source's gateway then restarts, the source is refused for good: the volume "has had a writer
since". After a restart during the handover, the source's reads wait too. Both happen on both front ends.

**Cause.** The record omits a read-only VM, so [only its session's claims](handover_end_displaces_read_only_source.md) keep the writable destination
waiting. The restart releases them, and the destination attaches as a writer. During the handover, `Decider::AdmitPlainClient` admits only the
session that was attached before the destination's registration, as for [a plain source](plain_source_refused_after_restart.md).

**Why it is open.** No fix has been tried. Without its claims, a source whose gateway restarts looks to the destination like one that has
exited after a migration. If the destination waited in both cases, it would never get the volume after a migration. A timeout only narrows
the case, because a gateway can be down for any time and an idle NBD guest does not reconnect. Telling them apart needs the read-only VM
in the ownership record, which changes its format.

**Test.** `tests/cluster/test_read_only_source_restart.py`, whose trigger is expected to fail. It has the restart after the handover's end.
