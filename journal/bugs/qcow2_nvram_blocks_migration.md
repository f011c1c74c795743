# A migration deadlocks if the UEFI variable store is a qcow2 image on a volume

Status: fixed

**Resolution.** The gateway no longer reports a switchover or holds a write: the first of the two processes to write fences the
other ([design](../guest-versions.md)). Tested by `test_destination_resumes_with_a_qcow2_variable_store` in
`tests/cluster/test_vm_migration_images.py`. The rest of this file describes the earlier design and its tests.

Found by a model that tested the store. Release 0.2 passes the test.

**Symptom.** A VM's writable pflash device is a qcow2 image on an NBD volume. The destination's `cont` does not return until the source has exited,
and libvirt stops the source only after `cont`. It needs no fault, and shows on QEMU 7.2 and 10. No data is lost.

**Cause.** The device [rewrites its image](nvram_write_blocks_migration.md) with the monitor blocked. `StandbyWriter::MayBeImageRewrite`
recognized that only from offset 0. In a qcow2 image it starts at the first data cluster, so it waited for the source like any other write.

**Fix.** On a volume of at most 256 MiB, a write of 64 KiB or more at any offset starts a rewrite. From then on, the standby compares writes of
any size, also concurrent ones, because qcow2 submits its extents together. Each is [recorded as a waiting write](unchanged_write_not_recorded.md)
before its reply. It completes only if it changes no byte and no earlier write is queued, so no write is lost or reordered, and the owner stays.

**Cost.** More of a destination's first writes to a small volume are read first.

**What remains.** If the rewrite must allocate an L2 table, it changes the volume, and still waits. By reading, the same holds for compressed clusters,
for new clusters over nonzero bytes, and for a first extent below 64 KiB. A real change must wait, because an NBD source reports no switchover and may resume.

**Tests.** `tests/cluster/test_qcow2_variable_store.py`, whose case `missing_l2_table` is expected to fail, and
`test_unchanged_write_does_not_overtake_a_waiting_write` in `tests/cluster/test_blocked_destination_resume.py`.
