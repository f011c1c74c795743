# A resubmitted unaligned write reverted a later write

Status: partly fixed

Found by reading, and shown on real processes by a model that checked histories.

**Symptom.** Reads of a block returned A, then B, and after a gateway restart A again.

**Cause.** The whole blocks of write A committed while its partial block waited for a read. The client read A and wrote B.
QEMU resent the unanswered A after the restart.

**Fix.** A write waits for the reply to an earlier write of one of its bytes, if that spans blocks and has a partial one
(`WriteSequencer`). B can then be read only after A's reply. A read of A's bytes waits while A reads a partial block.
Other requests pay nothing. A client that overlaps its own unanswered write still gets either order after a restart.

The first attempt made reads wait for A's reply, which [stopped them on a full file system](read_waits_for_unaligned_write.md).

**Tests.** `SessionTest.ReadWaitsWhileAnOverlappingWriteReadsItsPartialBlock` and
`SessionTest.WriteIsNotReadBeforeAnEarlierOverlappingWriteWithAPartialBlockCompletes`.

**Second fix, for vhost-user.** We had thought that it needs a request id in each log entry, because the next gateway must know whether A
committed. It need not know: a write now waits until the earlier writes that it overlaps are published (`UnpublishedWrites`), so B never
precedes A's last execution. That alone fails if both are unpublished at the crash and B's queue starts first, so all queues share one
counter in the in-flight region and resubmit in its order. Reads do not wait. The tests are
`VhostUserDeviceTest.WriteWaitsUntilTheEarlierWritesThatItOverlapsArePublished` and `RestartKeepsTheOrderOfWritesAcrossQueues`.

**Third fix, for one NBD connection.** The rule of vhost-user holds there already: entries commit in the order of their requests, so A's reply precedes B's, and
that of any read that shows B. (Since [the commit window](../database-logs.md), a small B can be answered before an A of over 64 KiB.) The open case was another. A write of over 64 KiB, or with a partial block, can commit as several entries, so a read could show A
before A's reply. After a restart QEMU may send a queued B and a read before the resent A. The reply to such a read now follows A's (`MultiEntryWrites`), so a
write that the client has read is never resent. The gateway compares the data, so a read that shows nothing of A does not wait on a full file system,
unless A exceeds 4 MiB. The test is `ConnectionTest.ReplyToAReadThatShowsAPartOfAWriteFollowsTheReplyToThatWrite`.

**What remains.** An NBD client can still read A, B, A if it reads and rewrites the bytes of its unanswered A on another connection, or after the restart
and before it resends A. The resent A has the same bytes as a new write of that data, which must take effect, and the gateway
cannot know which of its replies arrived.
[The other options](../resubmitted-writes.md#options-for-what-remains) were rejected. The expected failure is in `tests/cluster/test_resubmission.py`.
