# The source of an NBD migration cannot exit

Status: fixed

Found by a model that tested virtual machines.

**Symptom.** After an NBD migration, the source's QEMU does not exit and keeps the VM's other disks. Once the
migrated guest has written, `quit` or SIGTERM hangs the source. It keeps the disks that the guest has not
written, whose requests wait after `handover end`.

**Cause.** QEMU flushes each NBD disk when it exits. The gateway refuses the fenced process's reconnects, and
`attach-args` sets a reconnect delay of a year.

**Fix.** The reconnect of a VM that has lost its volume gets a connection that answers only flushes. Any other request
closes it without a reply, and QEMU resends that request. A new disk must still be refused and looks the same, so the gateway
refuses once and admits the retry, which QEMU makes only for a reconnect.

The exit takes about 5 s for each lost disk. A guest request that is already waiting still keeps QEMU from exiting: only an
error reply would end it. An ordinary migration no longer fences its source, because the destination's write waits for the exit.

**Test.** `tests/cluster/test_vm_exit.py`.

**Reproduction.** The script waited for the destination's first write before the source's `quit`, and that write now waits
for the exit. The adapted script only submits it, and reads it back after the exit.
