# A handover's destination uses the old size after a resize

Status: fixed

Found by a model that tested virtual machines.

**Symptom.** For 1 s after a resize, a handover's destination fails requests in the added range. The guest
gets I/O errors, even for an acknowledged block, and sees the old capacity. Separately, while etcd is slow,
`NBD_OPT_INFO` reports the size of the session's last open.

**Cause.** A standby writer polls for layouts once a second, and both front ends check requests against that
size. The router caches a layout only at an open.

**Fix.** Before a front end refuses a request beyond the end, a standby samples a quorum for a newer layout. A lookup
without etcd takes the layout from the volume's sessions. The guest's capacity still follows within 1 s.

**Test.** The three tests of sizes in `tests/cluster/test_standby_sessions.py`. The second script was `old_size_after_resize`.
