# A closed TCP connection keeps the volume while a request waits

Status: open

Found by a model that tested clients.

**Symptom.** A client on TCP closes after `NBD_CMD_DISC`, or at the limit of outstanding requests, while its requests wait for a
rate limit. The volume stays attached until the next reply, and not for 10 s. On a Unix socket it is released.

**Cause.** A paused connection polls `HasPeerHungUp`. TCP shows that only after something has been sent.

**Fix.** No fix has been tried yet. One option: after a close of the sending side, send the probe on TLS, and look for an orphaned
socket on loopback.

**Test.** `tests/cluster/test_tcp_close_releases_volume.py`, which is expected to fail.
