# A hung disk fails the restart of its node

Status: open

Found by a model that tested the store.

**Trigger.** One ordinary fault, and a restart: one raw device of a node with several stores hangs, and the operator restarts the node.

**Symptom.** node0 has a loop device and a file. The loop device hangs under writes, and `status` shows that store as unreachable and the
other as up. The node gets SIGTERM, 10 s later SIGKILL, and is started. Expected: the node stops, starts, and serves its healthy store.
Observed: SIGTERM closes the healthy store at once, and the process then waits without a limit. After SIGKILL no process is left, but the
new node exits with 1: `cannot open /dev/loop7: it is in use by another process or is mounted`. So one hung disk now takes all of the node's
stores down, until the disk answers or is removed from the configuration.

**Cause.** `NodeCoordinator::Stop` waits for every store without a timeout. The kernel keeps the dead process's `O_EXCL` claim until its
io_uring requests end. `OpenAndLock` (`src/io/file_device.cc`) gives up after 2 s with `kConflict`, and `CheckStoresAreUsable`
(`src/node/node_coordinator.cc`) ends the whole node for one store's conflict.

**Attempts.** None. An untried fix: bound the stop. Treat a busy device as that store's failure, and retry it, if another store could be
locked: a second process with the same configuration can lock none.

**Test.** `tests/reproductions/store/hung_disk_fails_restart.py` is expected to fail.
