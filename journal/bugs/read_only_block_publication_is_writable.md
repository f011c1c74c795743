# A read-only raw publication is writable

Status: fixed

Found by a model that tested the store, on release 0.4.0.

**Symptom.** `NodePublishVolume` with `readonly` returned OK for a raw volume, and writes to the target reached it.

**Cause.** Linux does not apply a mount's read-only flag to a device node.

**Fix.** Such a target gets the volume's [read-only loop device](fenced_block_path_reaches_other_volume.md).

**Cost.** Its reads pass through the loop driver.

**Test.** `test_path_of_a_fenced_raw_volume_reaches_no_other_volume` in `tests/cluster/test_csi.py`.
