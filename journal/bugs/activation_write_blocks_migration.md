# The migration of a qcow2 disk with a bitmap deadlocked on NBD

Status: fixed

Found by a model that tested clients, before any release had it.

**Symptom.** The destination's `cont` did not return until the source had exited. libvirt stops the source only after `cont`.

**Cause.** QEMU marks the image's persistent bitmaps as in use when it activates the disk, with its monitor blocked. That write
[waited for the source](known2_resumed_source_and_destination_write.md), which reports no switchover on NBD.

**Fix.** This write is itself evidence of a switchover. QEMU makes it only after reading a bitmap that is not in use, and an active source has
marked them all. It is a qcow2 header with the bitmaps extension and without that feature's bit. If the log has not grown since the
destination read the header, the registration records a switchover. Otherwise the write waits as before.

A timeout was rejected, because it would admit the destination of a resumed source that is idle. Failing the write would fail every such migration.

**Cost.** The gateway knows one detail of qcow2. If a gateway restarts between the read and the write, or a node runs 0.2, `cont` may still wait
for `volume takeover`.

**Test.** `tests/cluster/test_activation_write_blocks_migration.py`.
