# A guest whose source had no ring writes outdated memory after a takeover, or to an NBD disk

Status: fixed

Found by a model that tested the store.

**Symptom.** The source's gateway restarts during a vhost-user pre-copy, and the guest resets its device before the gateway returns. The
migration completes, and the destination's read buffer lacks the data of a completed read. That buffer is stored in two cases, on QEMU 7.2 and 10:

- The operator runs `volume takeover --to` the destination before the source exits, as the gateway advises for a write that waits.
- The guest writes it to a second disk, which is on NBD.

**Cause.** [The fix for that order](driver_reset_hides_lost_pages.md) fences the destination only in `Decider::Release`. A takeover promotes it
earlier. `VmTracker::EndAttachment` set `fenced_handover_generation` only for a disk that reconnected on vhost-user.

**Fix.** When the vhost-user disk reconnects under a handover, the tracker also notes the open handovers of the VM's writable NBD disks. Their
releases then fence those destinations too. That only adds fencing, so it admits no writer. The first version missed a clean exit, as on SIGTERM,
where QEMU disconnects its NBD disks first. So an unplug of such a disk fences too.

**Fix of the takeover.** The ownership record [marks a source with an unsynced log](reset_before_close_skips_fence.md), in an existing field.
`Decider::Revoke` fences the destination of such a source instead of promoting it. That covers `detach --force` too, and needs no gateway of the source.
Cost: if the source's gateway stops, or the quorum is lost, between the switchover and the commit of its report, a takeover fences a correct guest.

**Fix of the other disks.** Three cases were left: a takeover of another volume of that VM, whose record has no mark, that volume's destination
[preceding the release](same_host_destination_not_fenced.md) on one gateway, and an NBD disk after `handover end` had run for the vhost-user disk before
the restart. The destination's gateway now [reads the records of the VM's vhost-user disks](driver_reset_hides_lost_pages.md) before any disk of such a guest writes.
So the other volumes need no mark, and it does not matter how they were promoted.

**Test.** `tests/cluster/test_source_without_ring.py`, where QEMU's monitor does the NBD write, and the case after `handover end` in
`tests/cluster/test_fence_gaps.py`. The case on one gateway has no test of its own.
