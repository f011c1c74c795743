# A second deferral invalidates the proof of the first

Status: fixed

Found by a model that read the code of [deferred blocks](known31_resync_waits.md), and shown in the simulator.

**Symptom.** B has deferred a block that only C has intact. C resyncs from B while A is down, and defers another block. After a new attach,
C's resync never ends, and the whole volume waits for A.

**Cause.** A replica has one deferral position, and writers pass the highest to every member. B adopted C's, which is above C's base, so B's mark no
longer proved that the first block was unchanged since that base.

**Fix.** A resyncing replica reports at most its base. It answers no peer until its resync has ended, so nothing relies on its marks before then. The
next attach passes the position on. Each replica still answers with a position at least as high as its own deferrals, so no outdated copy is kept.

A deferral by another voter cannot pass an absent voter's base: its position was committed without the voter that defers, hence with the absent one.

**Test.** `ResyncDamageTest.S9SecondDeferralKeepsTheProofOfTheFirst`.
