# A damaged byte in the last journal batch lost an acknowledged write

Status: partly fixed

The limit was in the manual; a model that tested histories showed it on real processes.

## Symptom

A and B acknowledged a write and crashed. One byte of it changed on A. A and C then served the old content, and B discarded its copy.

## Cause

No later header shows that the last batch was durable, so recovery cut it as torn.

## Fix

From format version 4 on, [every journal sector has a stamp](../journal-stamps.md), which tells an unwritten sector from a damaged one. A torn batch is cut at
once. A damaged one is cut too, but the store's replicas become unverified and wait for both peers. What remains is a sector that returns exactly to its
earlier content, which is a [rollback](known3_old_disk_votes.md), and a batch from before version 4, for which
[no recovery can tell](#what-remained). The expected failures are the case `reverted_payload` and
`test_r9_two_erased_blocks_in_a_last_batch_of_version_3_do_not_lose_a_write` in `test_rollback.py`.

## Earlier fix, for format version 3

Before it cuts such a batch, recovery tries to correct one byte in each payload block. The difference of the CRC32Cs gives the offset and
the bits, and the entry's salted hash confirms the result. The payload is rewritten, and the batch is kept.

From format version 3 on, each batch that is acknowledged also ends with a parity block, in the same write. Recovery restores any one block
from it, also the header, and keeps the batch if its CRC32C, hashes and link to the previous batch then hold. A torn batch that lacks one
block is completed in the same way, which is allowed because its writes were in flight.

### Cost

4 KiB of journal per batch: half as much again for a lone 4 KiB write. At a queue depth of 256 on the simulated disk, the journal takes 1.048
bytes per byte written. The number of device writes is unchanged.

### What remained

Two or more damaged blocks in the last batch, or one in a batch from before version 3, still get it cut. More parity only moves that limit. A
batch that is erased altogether leaves the same disk as a write that never started, so no recovery can tell them apart.

The same holds for any damaged payload blocks. A sector that a power cut leaves unwritten keeps the journal's previous lap, which is arbitrary guest
data. So for each damaged batch there is a torn write that leaves the same bytes, and that one must be cut without waiting for the third replica.

Not built: delaying each acknowledgement until a later header shows its batch durable. That takes two synced writes in sequence for every
acknowledgement, and damage that also covers the adjacent header would lose the write as before.

Reporting the cut entries as possibly acknowledged, and waiting for the third replica, was rejected. A power cut under load tears the
last batch as a rule, so two replicas would then not serve without the third.

The wrong step in this argument is "arbitrary guest data": the store decides what the previous lap leaves in a sector. It holds for batches of version 3, whose ring has no stamps.

## Tests

`JournalStampTest`, `JournalSwitchTest`, `DurabilityTest.R9ReplicaWithAnErasedLastBatchWaitsForItsPeers`, the simulator's random runs, and
`test_r9_erased_sector_in_the_last_batch_does_not_lose_a_write` in `test_rollback.py`. `BatchParityTest` covers format version 3.
