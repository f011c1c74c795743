# A read waited for an unaligned write that had no space

Status: fixed

Found by `test_s7_full_file_systems_delay_writes`, which hung in some runs. No release had the bug.

**Symptom.** With full file systems, a read hung until space was freed, although only writes should wait.

**Cause.** The first fix for [a resubmitted write](known22_resubmitted_write.md) held a read until every overlapping unaligned
write had completed.

**Fix.** A read waits only until that write has read its partial blocks, which needs no space. The later of two overlapping writes
waits for the earlier one instead.

**Test.** `StoreFaultTest.S7ReadCompletesWhileAnOverlappingUnalignedWriteWaitsForSpace`.
