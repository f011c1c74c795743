# A release promotes the destination although the record marks an unsynced log

Status: partly fixed

Found by a model that tested the store.

**Symptom.** The source's gateway returns during pre-copy to a guest that has [reset its device](bug-driver_reset_hides_lost_pages.md). The destination
writes an outdated buffer if `handover end` ran before that restart, or if the gateway is down again when the source exits.

**Cause.** The release fenced only the handover that was open at the source's reconnect. The first case has no open handover, and the second no reconnect.

**Fix.** The release of a source that has reconnected and started no queue fences any destination that has [the mark](bug-reset_before_close_skips_fence.md).

**What remains.** The second case. The same rule without a reconnect has not been run. It would fence a correct guest whose source's gateway stops
before the report of the switchover has committed.

**Test.** `tests/cluster/test_unsynced_log.py`. The case `disconnected_source` of `tests/cluster/test_driver_reset_in_pre_copy.py`, which is
expected to fail, has the release without a reconnect.
