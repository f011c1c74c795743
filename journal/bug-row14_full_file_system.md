# `status` misses several causes of blocked I/O

Status: partly fixed

Found by a model that tested release 0.1 or read its code.

**Symptom.** `status` does not report full file systems, a full etcd or a gateway's lost path. Under load it
can show `degraded` without a fault. It says `ok` or "replaying" while writes wait for space or a gateway
reaches no quorum, and while etcd is at its quota. Under load it sometimes shows `degraded` for one sample,
which no test shows.

**Cause.** Health is computed only from the replicas' positions, which are sampled at different times, as the
command's own host sees them.

**Fix.** A store reports that its file system is full, or that it is overcommitted and full. `status` then warns, and is
`degraded` (`FaultyDeviceTest.FullFileSystemIsReportedUntilItHasSpace`). The other causes remain.

**Test.** `tests/reproductions/field/status_misses_full_etcd.py` and
`tests/reproductions/field/status_misses_gateway_path.py`, which are expected to fail.
