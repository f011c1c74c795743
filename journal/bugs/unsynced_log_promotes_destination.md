# A release promotes the destination although the record marks an unsynced log

Status: fixed

Found by a model that tested the store.

**Symptom.** The source's gateway returns during pre-copy to a guest that has [reset its device](driver_reset_hides_lost_pages.md). The destination
writes an outdated buffer if `handover end` ran before that restart, or if the gateway is down again when the source exits.

**Cause.** The release fenced only the handover that was open at the source's reconnect. The first case has no open handover, and the second no reconnect.

**Fix.** The release of a source that has reconnected and started no queue fences any destination that has [the mark](reset_before_close_skips_fence.md).

**Fix of the second case.** Fencing without a reconnect would take the disk from a correct guest with a running driver, if the source's gateway stops
before the report of the switchover has committed. So that release promotes the destination and keeps the mark (`kUnverifiedHandoverGeneration`).
The destination's gateway sees the rings, and [refuses only a guest that has reset them](driver_reset_hides_lost_pages.md).

**Test.** `tests/cluster/test_unsynced_log.py`. In `tests/cluster/test_driver_reset_in_pre_copy.py`, the case `disconnected_source` has the release without a
reconnect, and `test_guest_with_its_ring_keeps_a_disk_whose_switchover_was_not_reported` has the correct guest.
