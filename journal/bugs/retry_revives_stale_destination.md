# Retrying a migration revived the first destination

Status: fixed

Found by a model that tested virtual machines (`retry_revives_stale_destination`). The source was resumed and migrated again, and
its exit gave the volume to the first, outdated destination.

The second pre-copy was reported like the end of a pause within the first, which withdraws the switchover. Queues that run without
the dirty log now report `kResumed`, which fences a destination that has a switchover. A new connection reports pre-copy only with its first
request, because QEMU also starts the queues of a migrated source when it reconnects.

Cost: resuming a vhost-user source fences the destination even if the source writes nothing. If the first migration had no switchover,
[its limits](known2_resumed_source_and_destination_write.md) apply.

Test: `test_retry_does_not_revive_the_first_destination` in `tests/cluster/test_vm_switchover.py`.
