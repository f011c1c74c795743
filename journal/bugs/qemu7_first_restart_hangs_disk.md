# QEMU 7.2 stops reconnecting after a restart with a stopped device

Status: open

Found by a model that tested virtual machines.

**Symptom.** On QEMU 7.2, a gateway restart while the guest is paused, rebooting or migrating hangs its
vhost-user disk, then or at the next restart. If the device starts while the gateway is down, its requests
wait. If it starts after the reconnect, they wait after every later restart. None is lost.

**Cause.** QEMU 7.2's `vhost_user_async_close_bh` skips the cleanup of a stopped device, and leaves its event
handler removed.

**Fix.** [An earlier search](../vhost-user.md#what-qemu-72-did) found no reply that avoids it. Keeping the
listening sockets open across a restart has not been tried.

**Test.** `tests/reproductions/vm/qemu7_first_restart_hangs_disk.py` and
`tests/reproductions/vm/qemu7_stops_reconnecting.py`, which are expected to fail.
