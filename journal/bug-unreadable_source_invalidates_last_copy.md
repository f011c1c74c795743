# A resync from an unreadable disk leaves no copy that can be recovered

Status: open

Found by a model that tested the [repair beside an unreadable disk](bug-unreadable_disk_blocks_repair.md).

**Symptom.** One disk fails every read, one is lost, and the third replica is intact but too far behind to replay. When its node returns, it starts a
resync from the unreadable disk, which cannot end. `force-recover` then fails with "no complete copy", so the whole volume is lost, even if no block was copied.

**Cause.** A replica becomes resyncing before it knows that its source can be read, and `force-recover` never chooses a resyncing replica. Any writer
starts that resync. Since `AddWriteOnlyVoters`, the controller does so for a detached volume, because it accepts a readable copy that is behind.

**Fix.** None. The resync [defers](bug-known31_resync_waits.md) only the blocks whose checksums the unreadable store has cached.

**Test.** `tests/cluster/test_unreadable_resync_source.py`, whose cases with a writer are expected to fail.
