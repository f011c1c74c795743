# `unmap --force` hangs behind a blocked write

Status: fixed

Found by a model that tested the store, on release 0.4.0.

**Symptom.** With a paused gateway and a few MiB of writes, `unmap --force` never returned, and blocked the NBD commands of all other devices.

**Cause.** The kernel's disconnect waits for a sender that blocks on the full socket, and holds generic netlink's lock meanwhile.

**Fix.** The keeper shuts its socket down when it is asked to stop, which is before the disconnect. If the keeper that gave the kernel this socket was killed,
no process has it, and the disconnect still waits until the gateway reads or exits.

**Cost.** None.

**Test.** `test_forced_unmap_ends_a_write_that_fills_the_socket` in `tests/cluster/test_host_device.py`.
