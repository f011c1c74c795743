# A damaged byte in the last journal batch lost an acknowledged write

Status: partly fixed

The limit was in the manual; a model that tested histories showed it on real processes.

## Symptom

A and B acknowledged a write and crashed. One byte of it changed on A. A and C then served the old content, and B discarded its copy.

## Cause

No later header shows that the last batch was durable, so recovery cut it as torn.

## Fix

Before it cuts such a batch, recovery tries to correct one byte in each payload block. The difference of the CRC32Cs gives the offset and
the bits, and the entry's salted hash confirms the result. The payload is rewritten, and the batch is kept.

## What remains

A larger damage of the payload is what a torn write leaves: after a power cut, a sector of the batch may hold anything. The header has no
second hash that could confirm a correction, and neither has a batch of release 0.2. Such a batch is still cut.

Reporting the cut entries as possibly acknowledged, and waiting for the third replica, was rejected. A power cut under load tears the
last batch as a rule, so two replicas would then not serve without the third.

## Tests

`DurabilityTest.R9DamagedByteInTheLastBatchLosesNothing`, and `test_rollback.py`, whose erased sector is expected to fail.
