# A handover's destination uses the old size after a resize

Status: open

Found by a model that tested virtual machines.

**Symptom.** For 1 s after a resize, a handover's destination fails requests in the added range. The guest
gets I/O errors, even for an acknowledged block, and sees the old capacity. Separately, while etcd is slow,
`NBD_OPT_INFO` reports the size of the session's last open.

**Cause.** A standby writer polls for layouts once a second, and both front ends check requests against that
size. The router caches a layout only at an open.

**Fix.** No fix has been tried yet. One option: sample the replicas before refusing a request beyond the end.

**Test.** `tests/reproductions/vm/resize_before_switchover_fails_io.py` and
`tests/reproductions/nbd/old_size_after_resize.py`, which are expected to fail. The result depends on timing,
so a pass does not fail the suite.
