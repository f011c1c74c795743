# A node whose store is full cannot be drained

Status: open

Found by a model that tested the operator's tools.

**Symptom.** One node's file system fills, and its replica falls behind. `node drain --wait` then prints "1 replicas left, 0 being copied"
with no cause, and does not end. The volume stays on two copies although a fourth node is empty. The same happens
with a full overcommitted store, and after `node_down_timeout_seconds`.

**Cause.** A move starts only from three current replicas (`IsMovable`), and the full store's cannot catch up. `NeedsReplacement` gives up
the replica of a draining node only if it does not answer, and `NeedsFasterNode` only if it has overruns, which a stalled resync has not.

**Fix.** None. Stopping the draining node lets the controller replace its replicas at once.

**Test.** `test_node_with_a_full_store_is_drained` in `tests/cluster/test_full_store_placement.py`, whose trigger is expected to fail.
