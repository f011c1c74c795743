# With many gateways, etcd stays open long after a loss of its data

Status: open

Found by a model that tested the operator's tools.

**Symptom.** etcd admits every certificate for too long. With 600 issued gateways and a running controller, a
gateway's certificate could write any key for 47 s after etcd restarted empty. With three gateways it was 1 s.

**Cause.** `ApplyAccessPolicy` creates each gateway's user, one request at a time, before it enables
authentication.

**Fix.** No fix has been tried yet. One option: enable authentication as soon as the fixed users exist.

**Test.** `tests/reproductions/leads/etcd_authentication_delayed_after_loss.py`, which is expected to fail.
The result depends on timing, so a pass does not fail the suite.
