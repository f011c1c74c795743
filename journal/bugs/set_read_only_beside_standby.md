# `set --read-only` is accepted while a handover's plain destination is connected

Status: fixed

Found by a model that tested clients.

**Symptom.** The destination's plain client has not written. `volume set --read-only` succeeds, although it is refused for any other
connected client, and `volume delete` is refused here too.

**Cause.** A standby session has no claim and no record, as in [the same bug of
`detach`](detach_closes_handover_destination.md).

**Fix.** The command refuses while a handover is open and not complete.

**Test.** `test_volume_of_a_connected_destination_stays_writable`.
