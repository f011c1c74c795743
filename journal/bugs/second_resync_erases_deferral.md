# A second resync erases the mark of a deferred block

Status: fixed

Found by a model that read the code of [deferred blocks](known31_resync_waits.md), and shown in the simulator.

**Symptom.** B defers a block that is damaged on A. C returns and cannot read it, and B resyncs again. Later C, whose copy is readable by then,
resyncs from B while A is down. Nothing proves C's copy current, so the whole volume waits for A.

**Cause.** Every voter had answered B's second resync, so it stored the block as merely damaged.

**Fix.** A batch with a deferred block is deferred again, at the present commit position. Keeping the old position would be wrong, because B
has missed entries since. The new one holds for the same reason as at a first deferral: B's log has every later entry.

**Test.** `ResyncDamageTest.S9SecondResyncKeepsABlockDeferred`.
