# A killed VM's rate-limited requests keep its successor from starting

Status: open

Found by a model that tested clients.

**Symptom.** QEMU is killed while its requests wait for a rate limit. A new QEMU with an NBD disk of that volume fails to start, with
"volume NAME is attached by GATEWAY". A vhost-user disk waits instead.

**Cause.** `Export::EndAttachment` closes the connections, but their requests stay in the queue of `RestrictedVolume`. The session keeps its
claims until they have run, or for `kDrainTimeout` (10 s). A new attach is retried for only 2 s.

**Fix.** No fix has been tried yet. One option: drop the queued requests when the attachment ends. None of them has been acknowledged.

**Test.** `test_vm_starts_after_the_owner_was_killed` in `tests/cluster/test_rate_limited_vms.py`. The trigger case is expected to fail.
