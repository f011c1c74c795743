# A fenced raw volume's path reaches another volume

Status: fixed

Found by a model that tested the store, on release 0.4.0.

**Symptom.** After the CSI driver had failed a fenced raw device, the next volume got the same `/dev/nbdN`. The first volume's published path then read and
wrote the second.

**Cause.** The kernel frees a disconnected device's index at its last close, and a bind mount of a device node does not open it.

**Fix.** A published raw volume has a read-only loop device on top, which keeps it open until `NodeUnstageVolume`. A descriptor in the driver or the keeper would
end with their container. The driver adds the loop device at its start to volumes that release 0.4 has published, and replaces a target that has another device.

**Cost.** Nodes need the module `loop`, as a kubelet does for raw volumes.
A pod's close is no longer the last one, so it neither writes nor drops the page cache. A kubelet's own loop device has that effect too while the pod exists.

**Test.** `test_path_of_a_fenced_raw_volume_reaches_no_other_volume` in `tests/cluster/test_csi.py`.
