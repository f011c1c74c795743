# `force-recover` exceeds the survivor's store's capacity

Status: open

Found by a model that tested repair and recovery.

**Symptom.** `force-recover` from a suspect copy can overcommit its store, and stall another volume there.
Without overcommit, a store reserved 452 of 277 MiB. Another replica on it ran out of space, and its volume
hung when one node stopped.

**Cause.** A suspect replica reserves only what it holds, and the recovery clears the mark without
`CheckFullReservation`.

**Fix.** No fix has been tried yet. One option: move a replica off that store at once, or keep the reservation
for the same volume.

**Test.** `tests/reproductions/leads/recovery_exceeds_reservation.py`, which is expected to fail.
