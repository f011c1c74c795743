# Recovery accepted a torn batch with the previous lap's payload

Status: fixed

**Found by** a model that tested the store (`torn_batch_stale_payload`).

**Symptom.** With blocks that end with their own CRC32C, a SIGKILL of one node made an acknowledged block read as
another volume's data, or as a mix of two blocks. It took 1 to 51 kills, and health stayed `ok`.

**Cause.** Each block's CRC32C was the only evidence that a batch's payload had reached the disk. CRC32C is linear, and all
such blocks have the same one. If the header landed and the payload did not, the previous lap's blocks passed. Spills and
the entries that are read back for a lagging peer were checked in the same way.

**Fix.** The store computes a salted 32-bit XXH3 of each block that it appends, and keeps it in memory, in the entry's
journal record and in the spill (`src/store/payload_hashes.h`). A hash per block, and not per batch, keeps the damage of a
durable batch to the blocks that have it. Release 0.2 skips the extension, so it needs no new format version. A store of
version 1 may have no extension, so it writes the payload durably first, and then the header.

A seed for the CRC would not help: inputs of equal length that collide do so under every seed.

**Cost.** One XXH3 for each written block, on the store's thread, and 26 bytes more per write record plus 4 per block. A header
block holds 53 single-block writes instead of 87. Until a cluster of release 0.1 switches its format, a journal write takes two
device writes in turn. The batches that an earlier release wrote last have no hashes, so stop it cleanly to upgrade.

**Tests.** `TornBatchTest` for each format version, and `CrcCollisionTest.StalePayload*`.
