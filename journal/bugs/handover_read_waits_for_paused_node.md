# One paused node stalls a destination's read

Status: fixed

Found by a model that tested NBD.

**Symptom.** Until its first write, a destination's read can wait 2 s per MiB for one paused node. A read of
16 MiB took 24 s. Through the owner it took under 0.1 s.

**Cause.** `QuorumReader` asks one source at a time with a timeout of 2 s, and starts each 1 MiB chunk at the
same source.

**Fix.** A chunk is also requested from the next source after 100 ms, and the first intact reply counts.

**Test.** `HandoverTest.DestinationDoesNotWaitForANodeThatFailsDuringItsRead`.
