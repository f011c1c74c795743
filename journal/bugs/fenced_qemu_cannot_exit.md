# A fenced QEMU ignores SIGTERM

Status: fixed

Found by a model that tested virtual machines.

**Symptom.** A fenced vhost-user QEMU with unfinished requests ignores SIGTERM. After a takeover, the old QEMU
hangs when it is told to exit.

**Cause.** `GET_VRING_BASE` waits for the queue's recovered requests, and a fenced device never runs them.

**Fix.** A denial closes the connection while that message waits, as in [the ungranted disk](ungranted_disk_blocks_qemu.md).

**Test.** `tests/cluster/test_vm_refusals.py`.
