# A gateway that stopped during pre-copy corrupted the guest's memory

Status: fixed

**Resolution.** A migration or save of a guest whose memory or queues may be incomplete now fails while its source still runs
([design](../guest-versions.md)). Tested by `test_migration_with_lost_pages_fails_and_can_be_repeated` in
`tests/cluster/test_vm_migration_faults.py`, `test_migration_fails_while_the_gateway_of_its_source_is_down` in
`tests/cluster/test_vm_migration_faults.py`. The rest of this file describes the earlier design and its tests.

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
- The guest's disks of other back ends do not obey the bit.

## What remains

- **Before format version 3**, no gateway sets the bit. With only the controller left at release 0.2, a migration that completed without the source's
  gateway gave the guest an outdated read buffer, and the destination's gateway accepted its write. After the switch, the same guest is refused.
  Setting the bit earlier was tried, and [hangs the disk](downgrade_in_pre_copy_hangs_disk.md) if the gateway returns to 0.2. The rings have no
  other field that 0.2 ignores and QEMU migrates.

  A second attempt gave every incoming guest [the check of the record's mark](driver_reset_hides_lost_pages.md) until the switch, by requiring `MaySetFlag()` before
  `MarkMemoryVerified` in `Device::StartQueue`. It needs no new format, and is not in this release. Its results depend on which process runs 0.2:

  | Process at 0.2 | Result |
  |---|---|
  | An uninvolved gateway | The guest was refused in 40 of 40 runs. |
  | The controller | The guest wrote in 2 of 43 runs. The one whose logs were kept had a resync after the gateway's stop, for which that controller attaches and rewrites the record. |
  | The nodes, or the source's gateway | The guest wrote. Those stores drop the field `outdated_handover_generation`, and that gateway never sets it. |

  By reading, that attempt refuses a correct guest whose source's gateway stops between the switchover and the commit of its report.

  Without the mark, by reading, the destination cannot tell two histories apart. In both, the source's gateway stops during pre-copy and stays down. In one a read has completed
  after its page was sent, and in the other before. The rings and the record are the same, and only the guest's buffer differs. Refusing both means refusing every
  destination whose source has reported no switchover, and a paused VM never reports one.
- **A kill at the switchover.** The bit must be cleared before the reply to the last `GET_VRING_BASE`, because QEMU copies the page right after it. A kill
  between that store and the reply loses the log unnoticed. Only QEMU can close those microseconds, by reading the log before it frees it.
  This was only derived by reading. It has no test, because no signal can be timed to that window.
- **The record's mark for an unsynced log** has [two limits](reset_before_close_skips_fence.md): a replica of release 0.2 drops it, and requests that
  were queued before a reconnect do not set it. A guest that resets its device on QEMU 7.2 can then escape the fence. This too was only derived by
  reading, and has no test.

## Tests

`tests/cluster/test_vm_pre_copy.py` and `VhostUserMigrationTest`. The trigger of `tests/cluster/test_pre_copy_before_switch.py` is expected to fail.
