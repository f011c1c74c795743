# Replies are dropped if a client pauses after `NBD_CMD_DISC`

Status: open

Found by a model that tested NBD.

**Symptom.** Replies are dropped if a client sends `NBD_CMD_DISC` and then reads nothing for 1 s. With
libnbd's `aio_disconnect`, an outstanding read fails with ENOTCONN.

**Cause.** The gateway takes the client's regular half-close for a full one.

**Fix.** No fix has been tried yet. One option: require `POLLHUP` in that state.

**Test.** `tests/reproductions/nbd/replies_dropped_after_disconnect.py`, which is expected to fail.
