# Requests to etcd timed out in tests on a loaded machine

Status: fixed

Found by a model that ran the black-box tests beside several builds.

**Symptom.** Commands in emulated guests failed with `no connection within 3000 ms`. Two tests whose directory is on ext4 failed with `no reply within 5000 ms`.

**Cause.** With `sched_autogroup_enabled`, Linux divides busy processors among sessions. Each server has its own session, and all guests and load clients shared that of the test runner, so a TLS handshake in a guest could take seconds. The two other failures came within the same minute, and only in tests whose etcd shared a disk with the builds, which points to slow syncs.

**Fix.** The harness starts each guest and load client in its own session. etcd's directory is on tmpfs in every test, and the stores stay on the test's file system.

**Test.** None shows it reliably, because it needs an overloaded machine.
