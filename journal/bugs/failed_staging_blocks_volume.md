# A failed staging blocks its volume on that node

Status: fixed

Found by a model that tested the fixes of the CSI driver. Release 0.4.0 does not have it.

**Symptom.** A read-only mount failed, and Kubernetes detached the volume. Every later `NodeStageVolume` of it on that node failed with "already has the export".

**Cause.** The [overlay](read_only_restore_cannot_be_staged.md) of the failed mount kept the fenced device open, and no `NodeUnstageVolume` follows a failed staging. A restarted driver
also gave a [guard](fenced_block_path_reaches_other_volume.md) to every device without a mount.

**Fix.** A failed mount removes its overlay, and only a published device gets a guard.

**Cost.** None.

**Test.** `test_failed_staging_does_not_block_a_later_attachment` in `tests/cluster/test_csi.py`.
