# A fenced QEMU ignores SIGTERM

Status: open

Found by a model that tested virtual machines.

**Symptom.** A fenced vhost-user QEMU with unfinished requests ignores SIGTERM. After a takeover, the old QEMU
hangs when it is told to exit.

**Cause.** `GET_VRING_BASE` waits for the queue's recovered requests, and a fenced device never runs them.

**Fix.** No fix has been tried yet. One option: close the connection of a fenced device when that message
waits.

**Test.** `tests/reproductions/vm/fenced_qemu_cannot_exit.py`, which is expected to fail.
