# A migration deadlocks if the UEFI variable store is a qcow2 image on a volume

Status: open

Found by a model that tested the store. Release 0.2 passes the test.

**Symptom.** A VM's writable pflash device is a qcow2 image on an NBD volume. The destination's `cont` does not return until the source has exited,
and libvirt stops the source only after `cont`. It needs no fault, and shows on QEMU 7.2 and 10. No data is lost.

**Cause.** The device [rewrites its image](bug-nvram_write_blocks_migration.md) with the monitor blocked. `StandbyWriter::MayBeImageRewrite`
recognizes that only from offset 0. In a qcow2 image it starts at the first data cluster, so it waits for the source like any other write.

**Fix.** No fix has been tried yet.

**Test.** `tests/cluster/test_qcow2_variable_store.py`. The trigger case is expected to fail. The control has a raw image.
