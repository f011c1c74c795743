# A lagging replica keeps a returning client out, and an unforced deletion succeeds

Status: fixed

Found by a model that tested recent fixes of the writer, the replicas and the stores.

**Symptom.** A plain client attaches while one node is down. The other nodes crash, and one returns together with the first. The
gateway is back within 3 s, but an unforced `volume delete` removes the connected client's volume.

**Cause.** The controller's maintenance epoch makes the session probe again. The lagging replica has reserved itself for the last
session of its outdated log, so it refuses those probes for 7 s. A probe claims nothing, and the deletion proceeds at the expiry.

**Fix.** A reservation refuses only probes. So a session that has attached asks for a promise if the refusing replica's log ends before
that session's epoch, and no established owner has the replica. A reservation also follows the last session that the replica learns of
from a maintenance writer.

**Test.** `SessionTest.ReplicaThatMissedAClientsAttachAdmitsItDuringTheReservation`.
