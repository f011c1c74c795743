# A takeover outdates the readers on healthy hosts

Status: fixed

Found by a model that tested the store, on release 0.4.0.

**Symptom.** After `volume takeover --from` a dead host that had read a shared volume, the saved guests of other hosts were refused, and their migrations failed.

**Cause.** Every fence committed a new version. An idle holder without a session also put its old version into its token.

**Fix.** A fence of one gateway that finds only readers lists their processes in the record, and keeps the version. A save first attaches each disk that has no session.

**Cost.** The record lists the latest 32 such processes, or all of the last command. An earlier one, and one of a [reader group](unrecorded_reader_loses_volume.md), can
read the unchanged volume again if its gateway is trusted or has a grant. The saved states of fenced readers stay valid.

**Test.** `OwnershipPolicyTest.FencingTheReadersOfOneGatewayOutdatesNoOtherGuest`, and `VmMigrationTest.TokenHasTheVersionThatACommandGaveAnIdleHolder`.
