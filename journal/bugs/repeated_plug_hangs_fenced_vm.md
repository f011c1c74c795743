# A second attempt to plug a detached NBD volume hangs QEMU for good

Status: fixed

Found by a model that tested clients.

**Symptom.** A volume is taken from a running VM by `detach --force`, and its disk is unplugged. The first `blockdev-add` of that
volume is refused, and a second one within 20 s succeeds. The `device_add` that follows never returns, which stops QEMU's monitor
and main loop, on 7.2 and 10.

**Cause.** `AdmitForFlushes`, from [the fix of the exit](nbd_source_cannot_exit.md), takes any retry for a reconnect. QEMU
reads the first sector when it adds the device, the `FlushResponder` closes the connection, and QEMU retries for a year.

**Fix.** The flush-only connection advertises a size above QEMU's limit for a disk. QEMU checks that limit when it opens a disk, and not
when it reconnects one, so the second `blockdev-add` fails too.

**Test.** `tests/cluster/test_fenced_vm_replug.py`.
