# A node whose store is full cannot be drained

Status: fixed

Found by a model that tested the operator's tools.

**Symptom.** One node's file system fills, and its replica falls behind. `node drain --wait` then prints "1 replicas left, 0 being copied"
with no cause, and does not end. The volume stays on two copies although a fourth node is empty. The same happens
with a full overcommitted store, and after `node_down_timeout_seconds`.

**Cause.** A move starts only from three current replicas (`IsMovable`), and the full store's cannot catch up. `NeedsReplacement` gives up
the replica of a draining node only if it does not answer, and `NeedsFasterNode` only if it has overruns, which a stalled resync has not.

**Fix.** On a draining node, a replica that is behind and out of space is replaced like one that is too slow, if the other two are current.

**Test.** `test_node_with_a_full_store_is_drained`.
