# A handover admitted a running VM that hot-plugged the disk

Status: partly fixed

Found by reading, and shown by a model that tested virtual machines (`known8_handover_admits_wrong_vm`). An unrelated VM that had once
migrated to the destination's host hot-plugged the volume, wrote, and fenced the running source.

`-incoming` stays in the command line for the life of the process. It now counts only for a disk that the command line names, or, with
`-incoming defer`, for one that is added within 60 s of the start. A wrong VM that passes this still
[cannot write](bug-known2_resumed_source_and_destination_write.md) while the source is connected and has not switched over.

Comparing the process's start with the handover's was rejected: it needs a clock that both hosts agree on.

Cost: a destination's socket path or export name must contain the volume's name.

Test: `test_migrated_vm_that_hot_plugs_a_disk_is_no_destination` in `tests/cluster/test_vm_identity.py`.

**What remains.** A handover names a gateway, not a process. The first incoming QEMU there that names the disk is its destination. If the source exits before
that one is recorded, a plain client can write first, and the destination then runs on a changed disk. Refusing plain clients once a VM was the source has not
been tried. The expected failure is in `tests/cluster/test_unverified_guests.py`.
