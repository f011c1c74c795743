# The source of an NBD migration cannot exit

Status: open

Found by a model that tested virtual machines.

**Symptom.** After an NBD migration, the source's QEMU does not exit and keeps the VM's other disks. Once the
migrated guest has written, `quit` or SIGTERM hangs the source. It keeps the disks that the guest has not
written, whose requests wait after `handover end`.

**Cause.** QEMU flushes each NBD disk when it exits. The gateway refuses the fenced process's reconnects, and
`attach-args` sets a reconnect delay of a year.

**Fix.** No fix has been tried yet. One option: accept a fenced VM's connection, answer its flushes, and let
other requests wait.

**Test.** `tests/reproductions/vm/nbd_source_cannot_exit.py`, which is expected to fail.
