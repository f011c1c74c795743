# Reads that wait for one block stop every other read of the volume

Status: open

Found by a model that tested the store.

**Symptom.** A block is damaged on two replicas, and the third is down or its disk fails every read. Once 16 MiB of reads that include the block
are waiting, reads of intact blocks wait too, on every connection. An overwrite of the block ends the wait. With the unreadable disk,
those reads [failed before](bug-brief_read_errors_fail_read.md).

**Cause.** A waiting read keeps its share of `kMaxSentBlocks`, and `ReadDispatcher::Dispatch` sends nothing beyond that limit.

**Fix.** No fix has been tried yet.

**Test.** `tests/reproductions/history/waiting_reads_block_other_reads.py` is expected to fail.
