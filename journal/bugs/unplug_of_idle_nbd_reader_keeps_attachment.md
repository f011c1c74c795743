# The unplug of an idle read-only NBD disk keeps the attachment

Status: open

Found by a model that tested virtual machines.

**Trigger.** One gateway restart at any time since the guest's last request to a read-only NBD disk, such as an installation image.

**Symptom.** Read the disk, restart the gateway, and run `device_del` and `blockdev-del`. Expected: the attachment ends. Observed: `volume
info` still lists the VM, without "has not reconnected", and `volume delete` is refused.

**Cause.** QEMU reconnects only for a request, and sends no flush when it closes a read-only node. So its `NBD_CMD_DISC` goes to the closed
socket, and `src/gateway/nbd/connection.cc` is the only evidence of an unplug that the gateway accepts.

**Related.** A writable NBD disk is not affected, because its flush reconnects.

**Attempts.** None. An untried fix: check in `/proc/PID/fd` whether the process still has the old socket.

**Test.** `tests/reproductions/vm/unplug_of_idle_nbd_reader_keeps_attachment.py` is expected to fail.
