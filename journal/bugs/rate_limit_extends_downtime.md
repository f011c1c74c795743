# A rate limit extends a migration's downtime

Status: partly fixed

Found by a model that tested clients.

**Symptom.** A Linux guest writes 64 MiB with `dd` to a volume with `--bandwidth 2M`, and migrates. QEMU 7.2 reported a downtime of 29.6 s
on vhost-user and 29.0 s on NBD, against 61 and 32 ms without the limit. The guest's CPUs are stopped for that time.

**Cause.** QEMU stops the guest and then waits for its requests. `RestrictedVolume::SubmitAdmittedRequests` keeps admitting those at the
limit. On vhost-user, `Device::MustFetchBacklog` adds the requests that are still in the queues.

**Fix for vhost-user.** While `GET_VRING_BASE` waits under the dirty log, the session admits its requests at once and in their order. The
buckets keep the cost as debt. Only the time of the requests changes: the read-only check, the write condition and the fencing still apply.

**Cost.** The volume exceeds its limit during a switchover, and a source that is resumed waits for the debt. A guest that resets its device
during pre-copy gets the same advance.

**What remains.** NBD does not show the gateway that the guest has stopped. Suspending the limit for a whole handover was rejected, because
a handover can stay open for any time.

**Test.** `test_switchover_does_not_wait_for_the_rate_limit` in `tests/cluster/test_vm_migration.py`. Its NBD case is expected to fail.
