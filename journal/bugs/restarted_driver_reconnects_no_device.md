# A restarted CSI driver reconnects no device

Status: fixed

Found by a model that tested the fixes of the CSI driver. Release 0.4.0 does not have it.

**Symptom.** The gateway restarted while the driver was down, and a pod had a buffered request waiting on a raw volume. The new driver never started a keeper, so the I/O waited for good.

**Cause.** The monitor opened each device to [restore its guard](fenced_block_path_reaches_other_volume.md) before it started the keeper. Python's `open` seeks, and the seek
needs an inode lock that the waiting request holds.

**Fix.** The driver opens devices without a seek, and restores each guard in a thread of its own, so that no keeper waits for a device.

**Cost.** None.

**Test.** `test_restarted_driver_reconnects_a_device_with_a_waiting_read` in `tests/cluster/test_csi.py`.
