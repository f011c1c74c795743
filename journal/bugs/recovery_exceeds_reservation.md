# `force-recover` exceeds the survivor's store's capacity

Status: fixed

Found by a model that tested repair and recovery.

**Symptom.** `force-recover` from a suspect copy can overcommit its store, and stall another volume there.
Without overcommit, a store reserved 452 of 277 MiB. Another replica on it ran out of space, and its volume
hung when one node stopped.

**Cause.** A suspect replica reserves only what it holds, and the recovery clears the mark without
`CheckFullReservation`.

**Fix.** New volumes and moves do not take the reservation that a suspect replica has released. If a repair or
a resize has taken it, `force-recover` refuses and states the missing space.

**Cost.** In that case the operator must free space or allow overcommit first.

**Test.** `RedundancyTest.NewVolumeDoesNotTakeTheReservationOfASuspectReplica` and
`RedundancyTest.SuspectSurvivorNeedsItsFullReservation`.

**Reproduction.** The script's `volume create` before the recovery is now refused for lack of space. The adapted script
creates that volume after the recovery, with one more node, and keeps its checks of the reservation and of a write with one
node stopped.
