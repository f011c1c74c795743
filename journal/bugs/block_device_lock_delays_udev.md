# A node's lock on its block device delays udev

Status: fixed

Found by a model that compared walbd with outside specifications.

**Symptom.** udev defers events for a store's device while its node runs, which can delay `udevadm settle`.
udev cannot take its shared lock on the device.

**Cause.** The node holds an exclusive `flock`, although `O_EXCL` suffices on a block device.

**Fix.** A block device gets no `flock`. Every release opens it with `O_EXCL`, which lasts as long as the lock did.

**Test.** `test_stores_run_on_block_devices`.
