# A resync from an unreadable disk leaves no copy that can be recovered

Status: partly fixed

Found by a model that tested the [repair beside an unreadable disk](bug-unreadable_disk_blocks_repair.md).

**Symptom.** One disk fails every read, one is lost, and the third replica is intact but too far behind to replay. When its node returns, it starts a
resync from the unreadable disk, which cannot end. `force-recover` then fails with "no complete copy", so the whole volume is lost, even if no block was copied.

**Cause.** A replica becomes resyncing before it knows that its source can be read, and `force-recover` never chooses a resyncing replica. Any writer
starts that resync. Since `AddWriteOnlyVoters`, the controller does so for a detached volume, because it accepts a readable copy that is behind.

**Fix.** A source reads its superblock before it offers a resync, and offers none if that fails. The store's own fault report was not
enough, because it comes 15 s after the first failed read.

**Cost.** One read for each offer. A source that fails during the resync still leaves an incomplete copy. So does one whose target has
missed over 64 epochs, because that resync starts without an offer.

**Test.** `ResyncDamageTest.S9ResyncDoesNotStartFromAnUnreadableDevice` and `tests/cluster/test_unreadable_resync_source.py`.

**Still open.** A replica that has missed over 64 epochs still resyncs from an unreadable disk. If that store has every needed checksum
loaded, the resync ends with all changed blocks deferred. Otherwise it waits, and `force-recover` finds no copy.
`tests/reproductions/history/unreadable_source_invalidates_last_copy.py` shows the second case, and is expected to fail.
