# A guest whose source had no ring writes outdated memory after a takeover, or to an NBD disk

Status: open

Found by a model that tested the store.

**Symptom.** The source's gateway restarts during a vhost-user pre-copy, and the guest resets its device before the gateway returns. The
migration completes, and the destination's read buffer lacks the data of a completed read. That buffer is stored in two cases, on QEMU 7.2 and 10:

- The operator runs `volume takeover --to` the destination before the source exits, as the gateway advises for a write that waits.
- The guest writes it to a second disk, which is on NBD.

**Cause.** [The fix for that order](bug-driver_reset_hides_lost_pages.md) fences the destination only in `Decider::Release`. A takeover promotes it
earlier. `VmTracker::EndAttachment` sets `fenced_handover_generation` only for a disk that reconnected on vhost-user.

**Fix.** No fix has been tried yet. The NBD disk's release could use the state of the VM's vhost-user disks. A takeover needs it in the record.

**Test.** `tests/cluster/test_source_without_ring.py`, where QEMU's monitor does the NBD write. The trigger cases are expected to fail.
