# A guest whose source had no ring writes outdated memory after a takeover, or to an NBD disk

Status: partly fixed

Found by a model that tested the store.

**Symptom.** The source's gateway restarts during a vhost-user pre-copy, and the guest resets its device before the gateway returns. The
migration completes, and the destination's read buffer lacks the data of a completed read. That buffer is stored in two cases, on QEMU 7.2 and 10:

- The operator runs `volume takeover --to` the destination before the source exits, as the gateway advises for a write that waits.
- The guest writes it to a second disk, which is on NBD.

**Cause.** [The fix for that order](bug-driver_reset_hides_lost_pages.md) fences the destination only in `Decider::Release`. A takeover promotes it
earlier. `VmTracker::EndAttachment` set `fenced_handover_generation` only for a disk that reconnected on vhost-user.

**Fix.** When the vhost-user disk reconnects under a handover, the tracker also notes the open handovers of the VM's writable NBD disks. Their
releases then fence those destinations too. That only adds fencing, so it admits no writer. The first version missed a clean exit, as on SIGTERM,
where QEMU disconnects its NBD disks first. So an unplug of such a disk fences too.

**Fix of the takeover.** The ownership record [marks a source with an unsynced log](bug-reset_before_close_skips_fence.md), in an existing field.
`Decider::Revoke` fences the destination of such a source instead of promoting it. That covers `detach --force` too, and needs no gateway of the source.
Cost: if the source's gateway stops, or the quorum is lost, between the switchover and the commit of its report, a takeover fences a correct guest.

**What remains.** A takeover of another volume of that VM: an NBD disk, or a vhost-user disk without a request in pre-copy. Its record has no mark.
By reading, that volume's destination can also [precede the release](bug-same_host_destination_not_fenced.md) if both VMs use one gateway.
The mark must commit before a request of the first disk completes, so each vhost-user completion would wait for the quorum of every other volume of the VM, and
an idle NBD disk may have no session. That was not built. By reading, an NBD disk is also missed if the gateway cannot look its volume up at the reconnect.

The source's exit misses an NBD disk too if `handover end` has run for the vhost-user disk before the restart, on QEMU 7.2 and 10. `VmTracker::Attach`
calls `ShareLogGroupWithNbdDisks` only under an open handover. No fix for that has been tried.

**Test.** `tests/cluster/test_source_without_ring.py`, where QEMU's monitor does the NBD write. The trigger case of the takeover of another disk is expected to fail.
So is the case after `handover end` in `tests/cluster/test_fence_gaps.py`.
