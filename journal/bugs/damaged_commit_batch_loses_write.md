# One damaged byte in a batch of commit marks loses the next batch's write

Status: fixed

Found by a model that tested the store, after reading the [fix for a damaged last batch](known4_damaged_last_batch.md).

**Symptom.** A and B acknowledge a write and crash with the gateway. On A, one byte is damaged in the preceding batch, which has only a
commit mark. A and C then serve the old content, and B discards its copy when it returns.

**Cause.** A batch of commit marks has no parity block. The write's batch was submitted while it was in flight, so no header proves
it durable. Recovery cuts it as torn, and the intact batches after it too.

**Fix.** A batch of commit marks has a parity block too. Only the batches of a boot and of a clean stop have none, and no batch
is submitted while one of those is in flight. Like all parity, this needs format version 3.

**Cost.** A commit mark that shares no batch with a write takes 8 KiB of journal in place of 4.

**Test.** `BatchParityTest.CommitBatchInFlightBeforeTheLastBatchIsRestored`.
