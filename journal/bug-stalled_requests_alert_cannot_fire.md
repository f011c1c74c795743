# WalbdRequestsStalled cannot fire at the default scrape interval

Status: open

Found by a model that tested release 0.1 or read its code.

**Symptom.** `WalbdRequestsStalled` cannot fire at Prometheus's default interval of 1 minute. Requests wait
for minutes, and the alert stays inactive.

**Cause.** Its rate has a range of one minute, which then holds a single sample.

**Fix.** No fix has been tried yet.

**Test.** `tests/reproductions/field/stalled_requests_alert_cannot_fire.py`, which is expected to fail.
