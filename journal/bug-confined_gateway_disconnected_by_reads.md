# Stores disconnect a correct gateway under heavy reads

Status: open

Found by a model that tested overload.

**Symptom.** Stores disconnect a confined gateway when over 32 volumes read large requests at once. The stores
log "leaves more than 512 MiB unread". Other volumes on those connections lose replicas and attach again. No
request fails.

**Cause.** Each volume may have 16 MiB of reads outstanding at each replica, and nothing bounds a gateway's
total.

**Fix.** No fix has been tried yet. One option: a read window for each store connection.

**Test.** `tests/reproductions/stress/confined_gateway_disconnected_by_reads.py`, which is expected to fail.
The result depends on timing, so a pass does not fail the suite.
