# A reload deadlocks with the stop of a queue

Status: open

Found by a model that tested virtual machines.

**Trigger.** A reload, and a pause of a busy guest in the same few milliseconds. Without any fault it showed once in 109 reloads of a Linux
guest that was paused repeatedly. The script widens the drain with a node pause of 0.2 s.

**Symptom.** Reload the gateway with one write outstanding. Submit another write, and run `stop`. Run `cont` after the restart. Expected:
the reload keeps the connection, and both writes complete. Observed: the reload takes its whole timeout and closes the connection, although
the outstanding write completed after 0.07 s. On QEMU 7.2 the second write does not complete. QEMU 10 reconnects.

**Cause.** A deadlock. `GET_VRING_BASE` waits until the ring's backlog has been fetched (`src/gateway/vhost_user/device.cc`), a suspended
connection fetches nothing (`src/gateway/vhost_user/connection.h`), and `CanSave` waits for that message
(`src/gateway/vhost_user/device_saving.cc`).

**Related.** By reading, a guest's reset, an unplug and `virsh save` stop the queue in the same way.

**Attempts.** None. An untried fix: fetch the backlog of a stopping queue while suspended, or leave new messages unread in the socket for
the next executable.

**Test.** `tests/reproductions/vm/reload_deadlocks_with_queue_stop.py` is expected to fail.
