# A test took a slow request for the creation of a user

Status: fixed

Found by a model that ran the whole suite.

**Symptom.** `test_authentication_is_enabled_before_the_gateways_users_are_created` failed once: the gateway's name came before `enabled authentication` in etcd's log.

**Cause.** etcd logs each request that takes over 100 ms, and the restoration of the certificate list has the gateway's name in its key. With etcd paused for 120 ms
at a time, that line came first in 2 of 4 runs, and in 0 of 4 without. The gateway's role was created after the authentication in all of them.

**Fix.** The test looks for the creation of the gateway's role, which is the first request of its account.

**Test.** The test itself.
