# A discard cannot free a full overcommitted store

Status: partly fixed

Found by a model that tested release 0.1 or read its code.

**Symptom.** `fstrim` cannot free a full overcommitted store. The discard waits for as long as the write
before it.

**Cause.** A volume's entries are applied in order, so the discard is queued behind the write that waits for
an extent.

**Fix.** A replica reports that its next entry waits for an extent. If that entry is 500 ms old, a quorum lacks it, and a
discard that overlaps no earlier write is queued, the writer attaches again. The new epoch omits the waiting writes, and
numbers only such discards for 2 s. A reserve of extents was rejected, because any number of writes may precede the discard.

**Cost.** While a full store gets discards, the volume starts an epoch every 2.5 s, and writes wait up to 2 s longer.

**What remains.** With one replica down, one full and one that has journaled the write, every quorum has that write, so a new
epoch would inherit it. The discard waits as before.

**Tests.** `FullStoreDiscardTest`, `LogWindowTest` and `test_discard_frees_space_for_waiting_writes`. For what remains,
`tests/reproductions/store/overcommit_full.py`, which is expected to fail.
