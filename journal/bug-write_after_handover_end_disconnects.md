# A plain destination that writes just after `handover end` is disconnected

Status: open

Found by a model that tested clients.

**Symptom.** The source has exited, and the destination's plain client is idle. If it writes within 1 s after `handover end`
has returned, the gateway closes its connection, although the volume is free. A client that does not reconnect gets an I/O error.

**Cause.** A standby polls the layout every second. It queues the write under the handover that it still knows, and
`HasExpiredWrites` then ends the session.

**Fix.** No fix has been tried yet. One option: attach as an ordinary client if the volume has had no other writer since the
standby's last sample.

**Test.** `test_destination_writes_a_free_volume_after_the_end` in `tests/cluster/test_plain_client_handover.py`, which is
expected to fail.
