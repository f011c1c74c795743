# A handover admitted a running VM that hot-plugged the disk

Status: fixed

**Resolution.** A guest now carries its volume's version, and the replicas admit only the current one
([design](../guest-versions.md)). Tested by `test_outdated_guest_does_not_disturb_a_migration` in
`tests/cluster/test_vm_restore.py`, `test_handover_refuses_a_booting_vm_with_another_program_name` in
`tests/cluster/test_vm_commands.py`. The rest of this file describes the earlier design and its tests.

Found by reading, and shown by a model that tested virtual machines (`known8_handover_admits_wrong_vm`). An unrelated VM that had once
migrated to the destination's host hot-plugged the volume, wrote, and fenced the running source.

`-incoming` stays in the command line for the life of the process. It now counts only for a disk that the command line names, or, with
`-incoming defer`, for one that is added within 60 s of the start. A wrong VM that passes this still
[cannot write](known2_resumed_source_and_destination_write.md) while the source is connected and has not switched over.

Comparing the process's start with the handover's was rejected: it needs a clock that both hosts agree on.

Cost: a destination's socket path or export name must contain the volume's name.

Test: `test_migrated_vm_that_hot_plugs_a_disk_is_no_destination` in `tests/cluster/test_vm_identity.py`.

**A plain writer before the destination.** If the source exited before the destination was recorded, a plain client could write first, and the
destination then ran on a changed disk. The record now has `has_ended_attachment`, under which an incomplete handover refuses plain writers at other
gateways. One at the destination's gateway completes the handover with its first write, which refuses the guest.

After a plain source, a new plain writer may be that source's reconnect, and attaches. It sets `outdated_handover_generation`, and that handover
then admits no migrated or restored guest.

Cost: a plain source that [reconnects](plain_source_refused_after_restart.md) between `handover start` and the destination's start needs a new
handover. Stores of 0.2 drop both fields, which is [an open bug](old_store_drops_record_fields.md).

Tests: `test_handover_of_a_saved_vm_admits_no_plain_writer` in `tests/cluster/test_unverified_guests.py`, and
`test_restore_needs_a_new_handover_after_a_new_plain_writer` in `tests/cluster/test_plain_client_handover.py`.

**What remains.** A handover names a gateway, not a process, and the first candidate there becomes its destination. Two wrong ones were shown on vhost-user:
a guest that is restored from an outdated state, and a booting VM whose program is not named like QEMU. When the source exited, each wrote the volume,
and the migrated guest waited. The first is refused if the intended destination connects before it, and the second if it has QEMU's name.

**Failed attempt.** A destination that started its queues before the source's report of a switchover marked the record, and that report then fenced it.
This needs no new field. Both triggers passed, as did the vhost-user tests of switchovers, handovers and pre-copy. It was not kept, for two results of further runs:

- The report commits after QEMU has the reply to `GET_VRING_BASE`. With the nodes suspended during a correct migration, the destination's mark often committed
  first, and the guest lost its disk for good in 4 of 10 runs. Without the change it did in none of 10.
- A paused source reports nothing, so the outdated guest still took its volume, in 2 of 2 runs. By reading, the same holds on NBD.

**Why the gateways cannot tell, by reading.** An incoming QEMU connects before it has any guest state. Two QEMUs, A and then B, connect under the handover of a
paused source. Both start their queues, and the source exits. In one history A has received the migration and B an old saved state, and in the other they are
swapped. The source [sends no message](known2_resumed_source_and_destination_write.md) in either, and A and B send the same ones. Only their used indexes can differ,
and the record has no field for the source's. An NBD disk has no such index.

So a fix needs a token from `handover start` in the destination's arguments, which changes the commands and the handover's record. Holding every write while two candidates
are connected would stop a correct guest beside any leftover QEMU, and would miss a wrong one that is alone. Refusing every process that
`/proc` does not show as QEMU would stop all migrations to a gateway that cannot see its VMs there.

The triggers of `tests/cluster/test_wrong_handover_destination.py` are expected to fail. That an older incoming QEMU qualifies if its gateway has not reached
etcd since it connected was only derived by reading.
