# A second restart of the source's gateway fences the migrated VM

Status: fixed

**Resolution.** A migration or save of a guest whose memory or queues may be incomplete now fails while its source still runs
([design](../guest-versions.md)). Tested by `test_migration_fails_while_the_gateway_of_its_source_is_down` in
`tests/cluster/test_vm_migration_faults.py`. The rest of this file describes the earlier design and its tests.

Named as the cost of [another fix](waiting_destination_not_fenced.md), and shown by a model that tested the store.

**Symptom.** A vhost-user migration completes while the source's gateway is down, with writes in the queue. The gateway returns, and the
destination's first write waits. The gateway restarts again before it has completed the queue. The running destination then loses its disk for
good, although the source has not run. It shows on QEMU 7.2 and 10. No acknowledged write is lost.

**Cause.** `follows_waiting_write_` is true in the second session, so `Replicator::ReportMigrationStep` reports the rest of the backlog as `kPreCopy`.

**Fix.** No fix has been tried yet. Counting those requests as the backlog let two VMs write.
A fix must tell the migrated requests from those that the source queued after a resume, so it needs their extent in state that outlasts the gateway.

**Test.** `tests/cluster/test_second_source_gateway_restart.py`. The trigger case is expected to fail.
