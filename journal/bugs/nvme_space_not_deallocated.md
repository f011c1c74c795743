# Freed space is not deallocated on NVMe under Linux 6.1

Status: open

Found by a model that compared walbd with outside specifications.

**Symptom.** On Linux 6.1, or beneath dm-crypt, freed space is not trimmed on NVMe. Deletions reach the drive
as plain Write Zeroes, and dm-crypt passes none.

**Cause.** The store punches holes, which that kernel sends without the Deallocate bit.

**Fix.** No fix has been tried yet. One option: use `BLKDISCARD`.

**Test.** `test_deletion_deallocates_nvme_blocks` in `tests/cluster/test_guest_kernel_limits.py`, which is expected to fail.
It traces the commands that QEMU's NVMe drive receives, and does not cover dm-crypt.
