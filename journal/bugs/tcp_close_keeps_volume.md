# A closed TCP connection keeps the volume while a request waits

Status: fixed

Found by a model that tested clients.

**Symptom.** A client on TCP closes after `NBD_CMD_DISC`, or at the limit of outstanding requests, while its requests wait for a
rate limit. The volume stays attached until the next reply, and not for 10 s. On a Unix socket it is released.

**Cause.** A paused connection polled for a hang-up. TCP shows that only after something has been sent.

**Fix.** On the same host, the kernel's socket table shows that no process has the client's socket. A TLS client that has closed its
sending side gets one empty record, which a closed socket answers with a reset. A remote client that closes later, or behind
unsent requests, is still noticed only at the next reply or when its kernel gives up.

**Tests.** `test_tcp_close_releases_volume.py`, and `test_volume_is_released_after_a_close_behind_a_waiting_request` in
`test_remote_clients.py`.
