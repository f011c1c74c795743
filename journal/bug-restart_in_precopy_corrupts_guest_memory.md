# A gateway that stopped during pre-copy corrupted the guest's memory

Status: fixed

Found by a model that tested virtual machines (`restart_in_precopy_corrupts_guest_memory`, `restart_in_precopy_linux_guest`).
Reads that had completed during a vhost-user pre-copy had their buffers' old content on the destination, and the guest wrote
that to the volume. Nothing reported an error.

## Cause

The gateway records its stores to guest memory only in the shared dirty log. When QEMU loses its back end, it marks the device as
stopped and frees the log without reading it.

## Fix

- A connection whose queues start with logging already on marks all guest memory as dirty.
- A migration can also complete while the gateway is down. So each completion under the dirty log sets the highest bit of the used
  ring's flags, which QEMU migrates even then. A stop of the queue or the end of logging clears it. A queue that starts with the bit
  and a new in-flight table has arrived without the log, and the gateway serves none of that guest's vhost-user disks.
- The bit is set in the rings of all of the guest's disks, because a stale page of one disk can be written to an idle one.

Setting the bit when logging starts was simpler. But QEMU starts the queues of a paused guest when it reconnects and never stops them
again, so every such guest would have been refused after a migration or a save.

## Cost and limits

- A gateway restart during pre-copy makes QEMU send all memory again.
- A guest that had completed a request during pre-copy, and whose migration completes without the gateway, is refused for good.
  The source can still be resumed. The gateway cannot know whether QEMU had read the log, so it also refuses if the guest paused during
  the outage and the gateway returned before the switchover.
- The bit must be cleared before the reply to the last `GET_VRING_BASE`, because QEMU copies the page right after it. A kill between that
  store and the reply loses the log unnoticed. Only QEMU can close those microseconds, by reading the log before it frees it.
- A source gateway of release 0.2 sets no bit, and the guest's disks of other back ends do not obey it.

## Tests

`tests/cluster/test_vm_pre_copy.py` and `VhostUserMigrationTest`.
