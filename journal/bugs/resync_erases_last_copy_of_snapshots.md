# A resync overwrites the last intact copy of a snapshot

Status: fixed

Found by a model that tested the store.

**Symptom.** One replica lags, a second disk is lost, and the third has one damaged bit in an index. After the resync, two snapshots have no copy, although the lagging
replica had both. The replacement of the lost disk never ends.

**Cause.** A resync overwrote blocks without preserving them, and relied on a later import. One bad page made the source
[drop its whole delta](two_brief_read_errors_drop_snapshot.md). The learner waited for the voter whose store it had replaced.

**Fix.** From format version 5 on, the last delta stays open during a resync, and preserves what the copies overwrite. The replica's snapshots stay complete whatever its
peers can supply. [The design](../snapshot-resync.md) has the details and the limits. A learner does not wait for a voter whose address it has taken.

**Cost.** A resync reads and writes each block once more that the newest snapshot had not yet preserved, and no longer fetches those from a peer. If the replica has missed later snapshots, that snapshot
keeps every block that changed during the outage, so it can be larger than on the peers.

**Tests.** `P9ResyncKeepsTheOnlyIntactCopyOfABlock`, `P9ResyncKeepsASnapshotThatItsSourceHasLost`, `LastCopyTest`, and `CrashTest.P9*`.
