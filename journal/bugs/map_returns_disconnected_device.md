# `volume map` returns a disconnected device

Status: fixed

Found by a model that tested the store, on release 0.4.0.

**Symptom.** `unmap` succeeded for a device that a process had open. `map` then exited 0 with that device, whose reads failed, and which vanished at the close.

**Cause.** A disconnected device keeps its export name until its last close, and the kernel shows no count of openers.

**Fix.** `unmap` asks the kernel to disconnect at the last close. If the device is still there after 5 s, it withdraws that and fails, and the device keeps
working. `map` refuses a device that the kernel no longer reconfigures, as after `unmap --force`.

**Cost.** `unmap` of an open device needs `--force`.

**Test.** `test_open_device_is_unmapped_only_by_force_and_then_not_returned` in `tests/cluster/test_host_device.py`.
