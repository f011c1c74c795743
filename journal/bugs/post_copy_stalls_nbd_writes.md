# A post-copy migration stalls the guest's writes on NBD

Status: fixed

**Resolution.** The gateway no longer reports a switchover or holds a write: the first of the two processes to write fences the
other ([design](../guest-versions.md)). Tested by `test_destination_writes_during_post_copy` in
`tests/cluster/test_vm_migration_faults.py`. The rest of this file describes the earlier design and its tests.

Found by a model that tested clients.

**Symptom.** In a post-copy migration, the guest runs at the destination while its memory is still being transferred. Its first write waits until
that transfer has ended and the source has exited. No data is lost. In release 0.2, the write completes at once.

**Cause.** NBD reports no switchover, so a destination's first write [waits for the source's exit](known2_resumed_source_and_destination_write.md).
A post-copy source must run until it has sent the last page. Stopping it earlier destroys the guest.

**Fix.** No fix has been tried yet. To the gateways, a post-copy source looks like a resumed source that is idle. So a fix needs
QEMU's run state, which NBD does not carry.
`volume takeover --to` the destination ends the wait, and leaves the source's process running.

**Test.** `tests/cluster/test_post_copy_migration.py`. Its trigger is expected to fail.
