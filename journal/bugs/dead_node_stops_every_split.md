# One dead node stops the split of every store

Status: open

Found by a model that tested large clusters.

**Trigger.** One ordinary fault: a node with two disks, or any two stores, is down after the format upgrade. At 600 nodes the splits are
spread over 50 minutes.

**Symptom.** Upgrade four nodes with two stores each from release 0.3. One is drained. When `status` shows format 4, kill that one.
Expected: the other six stores split within 25 s, because every volume has three current replicas. Observed: none has split after 75 s.
`status` shows `Health: ok` and `Format: version 4`, which ends the manual's procedure. The cause is logged only at the level `debug`.

**Cause.** `WaitUntilStoreMayRestart` (`src/node/split_schedule.cc`) uses `CheckStoreIsRedundant`, which fails if two stores of the whole
cluster are silent (`src/node/damaged_store.cc`), whatever they hold.

**Related.** [unrelated_dead_nodes_keep_damaged_store](unrelated_dead_nodes_keep_damaged_store.md). By reading, two failed disks in running
nodes have the same effect, and do not block the format upgrade.

**Attempts.** None. An untried fix: a restart erases nothing, so ask only the members of this store's volumes. Let `status` count the
unsplit stores.

**Test.** `tests/reproductions/fleet/dead_node_stops_every_split.py` is expected to fail.
