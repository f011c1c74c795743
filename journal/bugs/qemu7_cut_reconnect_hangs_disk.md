# QEMU 7.2 loses a disk if its reconnect is cut

Status: open

Found by the models that built and checked walbd, and recorded in its manual or journal.

**Symptom.** On QEMU 7.2, a gateway that dies in the first milliseconds of a reconnect hangs the vhost-user
disk for good. QEMU connects again and never sends a message.

**Cause.** The defect is QEMU's. It shows if the connection closes during the [first ten or so
messages](../vhost-user.md#what-qemu-72-did).

**Fix.** The gateway shortens the window by delaying the handshake for at most 1 s. It cannot close the window, because it may be killed
at any moment, and the next gateway gets no message to answer.

**Test.** `tests/reproductions/vm/qemu7_cut_reconnect_hangs_disk.py`, which is expected to fail.
