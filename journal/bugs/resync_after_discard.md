# A missed discard is resynced as data

Status: fixed

Found by a model that tested release 0.1 or read its code.

**Symptom.** A large discard that a node missed leaves the volume on two copies, for hours at 16 TiB. The
returning node works through the whole discarded range, although the volume is empty.

**Cause.** The resync copies each changed block, and treats a hole like any other.

**Fix.** For each run of at least 1 MiB of changed blocks, the resync asks the source which are allocated. It
discards those of the others that it holds, by ranges, and copies only the rest. Releases 0.1 and 0.2 answer
that request too.

**Cost.** One more request for up to 128 MiB of such runs that hold data.

**Test.** `ResyncSpaceTest.DiscardedBlocksDoNotCountTowardTheRateLimit`.
