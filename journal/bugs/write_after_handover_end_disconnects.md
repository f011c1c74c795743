# A plain destination that writes just after `handover end` is disconnected

Status: fixed

Found by a model that tested clients.

**Symptom.** The source has exited, and the destination's plain client is idle. If it writes within 1 s after `handover end`
has returned, the gateway closes its connection, although the volume is free. A client that does not reconnect gets an I/O error.

**Cause.** A standby polls the layout every second. It queues the write under the handover that it still knows, and
`HasExpiredWrites` then ends the session.

**Fix.** The standby compares the log's end with its last sample before the write. If at most an epoch start was added, the write is
equivalent to one that arrives now, and the session attaches as an ordinary client. If the source wrote after that sample, which is up
to 1 s old, the connection still closes: the gateway cannot tell which write came first.

**Tests.** `HandoverTest.DestinationWritesAFreeVolumeBeforeItHasSeenTheEnd`, and
`test_destination_writes_a_free_volume_after_the_end` in `test_plain_client_handover.py`.
