# A resync from an unreadable disk leaves no copy that can be recovered

Status: fixed

Found by a model that tested the [repair beside an unreadable disk](unreadable_disk_blocks_repair.md).

**Symptom.** One disk fails every read, one is lost, and the third replica is intact but too far behind to replay. When its node returns, it starts a
resync from the unreadable disk, which cannot end. `force-recover` then fails with "no complete copy", so the whole volume is lost, even if no block was copied.

**Cause.** A replica becomes resyncing before it knows that its source can be read, and `force-recover` never chooses a resyncing replica. Any writer
starts that resync. Since `AddWriteOnlyVoters`, the controller does so for a detached volume, because it accepts a readable copy that is behind.

**Fix.** A source reads its superblock before it offers a resync, and offers none if that fails. The store's own fault report was not
enough, because it comes 15 s after the first failed read.

A replica that has missed over 64 epochs resyncs without an offer. It first sends each peer a `HashBlocksRequest` without ranges, which makes
that peer read its superblock. It leaves its log and blocks unchanged until one succeeds. That only delays a resync that has no source.

**Cost.** One read for each offer or probe. A source of release 0.2 does not check. A source that fails during the resync still leaves an incomplete
copy, as does any loss of the second disk at that time.

**Test.** `ResyncDamageTest.S9ResyncDoesNotStartFromAnUnreadableDevice`, `S9ResyncOfAnUnprovenLogDoesNotStartFromAnUnreadableDevice`
and `tests/cluster/test_unreadable_resync_source.py`.
