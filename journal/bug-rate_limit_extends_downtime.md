# A rate limit extends a migration's downtime

Status: open

Found by a model that tested clients.

**Symptom.** A Linux guest writes 64 MiB with `dd` to a volume with `--bandwidth 2M`, and migrates. QEMU 7.2 reported a downtime of 29.6 s
on vhost-user and 29.0 s on NBD, against 61 and 32 ms without the limit. The guest's CPUs are stopped for that time.

**Cause.** QEMU stops the guest and then waits for its requests. `RestrictedVolume::SubmitAdmittedRequests` keeps admitting those at the
limit. On vhost-user, `Device::MustFetchBacklog` adds the requests that are still in the queues.

**Fix.** No fix has been tried yet. One option for vhost-user: admit a stopping queue's requests at once, and keep their cost as debt.
NBD does not show the gateway that the guest has stopped.

**Test.** `test_switchover_does_not_wait_for_the_rate_limit` in `tests/cluster/test_rate_limited_vms.py`, which is expected to fail.
