# Reconnecting evades the bandwidth limit

Status: open

Found by a model that tested NBD.

**Symptom.** A client that reconnects for each large request evades the bandwidth limit. `qemu-io` wrote 128
MiB in under 2 s with `--bandwidth 1M`.

**Cause.** The token bucket admits a request of any size and charges it afterwards. That debt ends with the
session.

**Fix.** No fix has been tried yet. One option: keep the bucket until its balance has recovered.

**Test.** `tests/reproductions/nbd/rate_limit_debt_ends_with_session.py`, which is expected to fail. The
result depends on timing, so a pass does not fail the suite.
