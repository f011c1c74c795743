# The driver's own probe blocks an unstaging

Status: fixed

Found by a model that tested the fixes of the CSI driver. Release 0.4.0 does not have it.

**Symptom.** While the node's gateway was down or the volume had no quorum, `NodeUnstageVolume` of a raw or read-only volume failed with "another process has it open". So the volume could not leave the node.

**Cause.** `unmap` [refuses an open device](map_returns_disconnected_device.md), and the monitor's probe has a stalled device open.

**Fix.** After that refusal, the driver forces the unmap if its probe is waiting and the device is not mounted. The first `unmap` has flushed the device.

**Cost.** Such an unstaging takes 5 s, and also fails the I/O of any other process that has the device open.

**Test.** `test_stalled_probe_does_not_prevent_unstaging` in `tests/cluster/test_csi.py`.
