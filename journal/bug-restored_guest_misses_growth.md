# A restored guest does not see that its volume has grown

Status: open

Found by a model that tested clients.

**Symptom.** A volume is resized while its vhost-user VM is saved. The restored guest keeps the old size.

**Cause.** The new QEMU reads the new size at its handshake, so `Device::UpdateSize` sees no change, and nothing interrupts the
guest.

**Fix.** No fix has been tried yet. One option: announce the size when the queues of a migrated guest first start. QEMU 7.2 may
ignore a size that it already has.

**Test.** `test_restored_guest_sees_growth` in `tests/cluster/test_migrated_vm_new_disk.py`, which is expected to fail.
