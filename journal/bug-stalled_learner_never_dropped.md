# A repair that makes no progress keeps its target

Status: open

Found by a model that tested upgrades and node management.

**Symptom.** A repair whose target is full or cut off from the gateway never moves to a free node. The volume
stays on two copies beside an empty node, while `status` shows a repair and an estimate.

**Cause.** The progress timeout only frees the repair's slots. `PlanLearnerStep` drops a learner only if it is
lost, unreachable or too slow.

**Fix.** No fix has been tried yet. One option: drop a stalled learner, and avoid its store for a while.

**Test.** `tests/reproductions/upgrade/stalled_learner_never_dropped.py` and
`tests/reproductions/history/learner_never_dropped.py`, which are expected to fail.
