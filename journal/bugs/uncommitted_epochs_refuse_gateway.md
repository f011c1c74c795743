# After 1,024 uncommitted epochs, a confined gateway cannot attach

Status: open

Found by a model that read the limits on confined gateways, and shown on real processes.

**Symptom.** One node is down and a [resync waits](known31_resync_waits.md), so attaches start epochs that cannot commit. After 1,024 of them,
the volume stays unavailable to a confined gateway when the node returns. Two stores close the gateway's connection at each attempt.

**Cause.** `ConfinedLinks::AdmitEpoch` bounds a replica's epoch history, and only a commit in a new epoch shortens it. The controller's maintenance
writer has no such limit, but does not start while a waiting client has claimed the third replica. An unconfined gateway attached after 5,000
such epochs in the simulator.

**Attempts.** None was built. Admitting epochs slowly beyond the limit would let a modified gateway grow a store's checkpoints without bound.
Starting no epoch that cannot commit would deadlock, because a resync needs a writer for its log. A rejection that makes the writer release its
claims would let a controller end the wait, but needs a new `RejectionReason`.

**Test.** `tests/reproductions/history/uncommitted_epochs_refuse_gateway.py` is expected to fail.
