# The source of a migration cannot exit if a qcow2 disk has a bitmap

Status: fixed

**Resolution.** The gateway no longer reports a switchover or holds a write: the first of the two processes to write fences the
other ([design](../guest-versions.md)). Tested by `test_qcow2_disk_migrates_and_its_source_exits` in
`tests/cluster/test_vm_migration_images.py`. The rest of this file describes the earlier design and its tests.

Found by a model that tested clients.

**Symptom.** A VM has a qcow2 image with a persistent bitmap on an NBD disk. After a completed migration, the source's QEMU ignores SIGTERM.
It keeps the NBD disks that follow that one in its command line, so the migrated guest's writes to them wait until the source is killed.
QEMU 7.2 and 10.0 both do that. Release 0.2 hangs too, at an earlier flush.

**Cause.** The destination's [activation write](activation_write_blocks_migration.md) fences the source. When the source closes the image,
it reads the bitmap directory. A fenced VM's connection [answers only flushes](nbd_source_cannot_exit.md), so QEMU resends that read
for its whole reconnect delay.

**Fix.** No fix has been tried yet. An error reply would end the read, but the guest of a fenced VM that still runs would see such errors too.

**Test.** `tests/cluster/test_qcow2_source_exit.py`. Its trigger is expected to fail.
