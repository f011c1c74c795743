# WalbdRequestsStalled cannot fire at the default scrape interval

Status: fixed

Found by a model that tested release 0.1 or read its code.

**Symptom.** `WalbdRequestsStalled` cannot fire at Prometheus's default interval of 1 minute. Requests wait
for minutes, and the alert stays inactive.

**Cause.** Its rate has a range of one minute, which then holds a single sample.

**Fix.** The range is 3 minutes. The alert waits 4 minutes, so that a single slow request does not fire it.

**Cost.** It fires 2 minutes later. `WalbdVolumeStalled` fires after 1 minute.

**Test.** The series with an interval of 61 s in `tests/cluster/alerts_test.yml`.
