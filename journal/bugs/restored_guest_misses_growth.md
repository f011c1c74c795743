# A restored guest does not see that its volume has grown

Status: partly fixed

Found by a model that tested clients.

**Symptom.** A volume is resized while its vhost-user VM is saved. The restored guest keeps the old size.

**Cause.** The new QEMU reads the new size at its handshake, so `Device::UpdateSize` sees no change, and nothing interrupts the
guest.

**Fix.** The gateway announces a configuration change when a connection that has read the size first starts a queue with completed
requests. QEMU 10.0 then interrupts the guest.

**What remains.** QEMU 7.2 interrupts the guest only if the size differs from the one that it has read. The gateway would have to report a wrong size first.

**Test.** `test_restored_guest_sees_growth` in `tests/cluster/test_vm_restore.py`, which is expected to fail with QEMU 7.2.
