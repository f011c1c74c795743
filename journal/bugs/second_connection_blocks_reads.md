# A second connection stops the first one's reads

Status: fixed

Found by a model that tested NBD.

**Symptom.** While a write waits for space, a second NBD connection stops the first one's reads. The first
connection answers nothing more, even if the second is read-only.

**Cause.** A new connection pauses each older one that has an outstanding request, until it has sent a reply.

**Fix.** A Unix socket shows a close at once, so its connections no longer pause. On TCP only the next write waits, which
[the reconnect rule](../nbd-reconnect.md) needs. Requests behind that write still wait with it.

**Test.** `ExportTest.ConnectionWithABlockedWriteServesOtherRequestsAfterAnotherIsAdded`.
