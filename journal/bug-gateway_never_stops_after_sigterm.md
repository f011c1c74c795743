# A gateway never exits after SIGTERM

Status: open

Found by a model that tested overload.

**Symptom.** A gateway ignores SIGTERM if several VMs exited while their volumes had no quorum. The gateway
closes its listeners and keeps its name, so no replacement can start.

**Cause.** `Stop` waits until no route is left, and `VmTracker` adds one for each retry to end an attachment.
The retries of several VMs overlap.

**Fix.** No fix has been tried yet. One option: stop the retries when the gateway stops.

**Test.** `tests/reproductions/stress/gateway_never_stops_after_sigterm.py`, which is expected to fail. The
result depends on timing, so a pass does not fail the suite.
