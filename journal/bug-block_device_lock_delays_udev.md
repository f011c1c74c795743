# A node's lock on its block device delays udev

Status: open

Found by a model that compared walbd with outside specifications.

**Symptom.** udev defers events for a store's device while its node runs, which can delay `udevadm settle`.
udev cannot take its shared lock on the device.

**Cause.** The node holds an exclusive `flock`, although `O_EXCL` suffices on a block device.

**Fix.** No fix has been tried yet.

**Test.** `tests/reproductions/store/block_device_lock_delays_udev.py`, which is expected to fail.
