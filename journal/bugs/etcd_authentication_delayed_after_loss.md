# With many gateways, etcd stays open long after a loss of its data

Status: fixed

Found by a model that tested the operator's tools.

**Symptom.** etcd admits every certificate for too long. With 600 issued gateways and a running controller, a
gateway's certificate could write any key for 47 s after etcd restarted empty. With three gateways it was 1 s.

**Cause.** `ApplyAccessPolicy` creates each gateway's user, one request at a time, before it enables
authentication.

**Fix.** It enables authentication as soon as the five fixed users exist.

**Cost.** etcd refuses each gateway until its user exists, so that gateway attaches no volume meanwhile. Attached volumes keep working.

**Test.** `test_authentication_is_enabled_before_the_gateways_users_are_created`.
