# A migrated vhost-user queue never starts

Status: fixed

**Resolution.** A migration or save of a guest whose memory or queues may be incomplete now fails while its source still runs
([design](../guest-versions.md)). Tested by `test_migration_fails_while_the_gateway_of_its_source_is_down` in
`tests/cluster/test_vm_migration_faults.py`. The rest of this file describes the earlier design and its tests.

Found by a model that tested virtual machines.

**Symptom.** If a migration completes while the source's gateway is down and the queue is full, the disk never
starts. The destination's gateway cannot find the unfinished requests, and serves nothing. One out-of-order
completion suffices if the guest fills its queue while the gateway is down. Otherwise it takes about 1,000 in
a row.

**Cause.** The in-flight region does not migrate, so the gateway searches the available ring, whose entries
newer requests have overwritten.

**Fix.** Four other designs were [rejected](../vhost-user.md). Recovering the overwritten entries by elimination
has not been tried.

**Test.** `tests/reproductions/vm/full_queue_never_starts_after_migration.py`, which is expected to fail.
