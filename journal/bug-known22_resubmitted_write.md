# A resubmitted unaligned write reverted a later write

Status: fixed

Found by reading, and shown on real processes by a model that checked histories.

**Symptom.** Reads of a block returned A, then B, and after a gateway restart A again.

**Cause.** The whole blocks of write A committed while its partial block waited for a read. The client read A and wrote B.
QEMU resent the unanswered A after the restart.

**Fix.** A read waits for the reply to an overlapping write that spans blocks and has a partial one. Aligned writes pay nothing.
A client that overlaps its own unanswered write without such a read still gets either order.

**Test.** `SessionTest.ReadWaitsForAnOverlappingWriteWithAPartialBlock`.
