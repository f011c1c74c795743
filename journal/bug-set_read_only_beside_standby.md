# `set --read-only` is accepted while a handover's plain destination is connected

Status: open

Found by a model that tested clients.

**Symptom.** The destination's plain client has not written. `volume set --read-only` succeeds, although it is refused for any other
connected client, and `volume delete` is refused here too.

**Cause.** A standby session has no claim and no record, as in [the same bug of
`detach`](bug-detach_closes_handover_destination.md).

**Fix.** No fix has been tried yet. One option: refuse while a handover is open.

**Test.** `test_volume_of_a_connected_destination_stays_writable` in `tests/cluster/test_plain_client_handover.py`, which is
expected to fail.
