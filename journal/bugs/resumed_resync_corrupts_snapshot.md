# A resumed resync ends early, and a snapshot then returns later writes

Status: fixed

Found by a model that tested the store.

**Symptom.** A learner copies blocks that are newer than its log, and its node restarts. It ends its resync at once, and replaces a voter. A third of the
snapshot's readers then get later writes, with valid checksums.

**Cause.** A resync ends when its log has reached the newest copied block. That position lasted for one attempt, but the cursor is durable. The next attempt,
after a restart or a change of the source, ended at the position of its own lagging source. The replay then preserved the newer blocks as the snapshot's. Holes and blocks
that compared equal were never counted in the position.

**Fix.** `ResyncRecord::newest_position` is durable before a copy, a discard or a kept block relies on it, unless the log is already stable up to there.

Wrong blocks that release 0.4.0 has left are found by comparison. The scrub compares each preserved block with the next voter's, and `volume verify` asks the
replicas to decide the blocks in which they differ. A replica replaces a block if both other voters agree against it.

A replica may have imported the wrong block from another, so a majority alone proves nothing. If the majority's content equals the block's next version, it is probably the later write. The block is then
kept, the volume is `degraded`, and `volume verify` names the snapshot. Two wrong copies of a block that was overwritten once more still outvote the third: nothing on the disks tells them apart.
One wrong copy leaves the same disks, with the two contents exchanged, and the later write is in no log or snapshot any more. Never replacing a block would keep that more likely damage, which clients read.
`P9TwoCopiesWithAnOverwrittenLaterWriteDoNotOutvoteTheThird` is an expected failure.

**Cost.** Under writes, a batch of the copy may wait for two journal writes. The scrub reads each preserved block on two replicas.

**Tests.** `P9ResumedResyncWaitsForTheNewestBlockThatItHasCopied`, `P9ScrubReplacesALaterWriteInOneCopyOfASnapshot`, `P9VerifyReplacesALaterWriteInOneCopyOfASnapshot` and
`P9TwoCopiesWithALaterWriteAreReportedAndDoNotOutvoteTheThird`.
