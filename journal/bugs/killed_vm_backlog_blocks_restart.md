# A killed VM's rate-limited requests keep its successor from starting

Status: fixed

Found by a model that tested clients.

**Symptom.** QEMU is killed while its requests wait for a rate limit. A new QEMU with an NBD disk of that volume fails to start, with
"volume NAME is attached by GATEWAY". A vhost-user disk waits instead.

**Cause.** `Export::EndAttachment` closes the connections, but their requests stay in the queue of `RestrictedVolume`. The session keeps its
claims until they have run, or for `kDrainTimeout` (10 s). A new attach is retried for only 2 s.

**Fix.** A VM's session that has no client left and still has queued requests ends at once, as it did after `kDrainTimeout`. None of those
requests has been acknowledged, and the next session's attach orders any that were in flight before its own.
[A later fix](killed_vm_backlog_in_shared_session.md) drops only the queued requests instead.

**Test.** `test_vm_starts_after_the_owner_was_killed` in `tests/cluster/test_rate_limited_vms.py`.
