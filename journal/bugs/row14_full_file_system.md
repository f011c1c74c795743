# `status` missed several causes of blocked I/O

Status: fixed

Found by a model that tested release 0.1 or read its code.

**Symptom.** `status` said `ok` or "replaying" while writes waited for space or a gateway reached no quorum, and while etcd was at its quota.
`--check` also passed without a controller.

**Cause.** Health was computed only from the replicas' positions, as the command's own host sees them.

**Fix.** Each party reports what only it can see, and each report makes `status` `degraded`:

- A store reports that its file system is full, or that it is overcommitted and full.
- A gateway lists in its record the volumes whose attach or request has waited 5 s (`gateway/stall_monitor.h`). `WalbdVolumeStalled` fires too.
- `status` and the controllers read etcd's alarms, for `WalbdEtcdAlarm`.

`--check` fails unless a controller leads.

**Cost.** A gateway samples its sessions every 2 s, and writes to etcd when the set of stalled volumes changes.

**Tests.** `FaultyDeviceTest.FullFileSystemIsReportedUntilItHasSpace`, `test_status.py` and `test_controller_exports_the_alarm_of_a_full_etcd`.
