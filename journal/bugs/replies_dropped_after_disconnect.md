# Replies are dropped if a client pauses after `NBD_CMD_DISC`

Status: fixed

Found by a model that tested NBD.

**Symptom.** Replies are dropped if a client sends `NBD_CMD_DISC` and then reads nothing for 1 s. With
libnbd's `aio_disconnect`, an outstanding read fails with ENOTCONN.

**Cause.** The gateway takes the client's regular half-close for a full one.

**Fix.** A paused connection closes only when its client cannot receive either (`POLLHUP` or an error).

**Test.** `test_reply_waits_for_a_client_that_has_closed_its_sending_side` in `test_nbd_sessions.py`.
