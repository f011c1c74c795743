# Unrelated dead nodes keep a damaged store out of service

Status: open

Found by a model that tested large clusters.

**Trigger.** A store that is too damaged to open, while any two other stores are down. One dead node with two disks suffices, and a cluster
of 600 nodes nearly always has that.

**Symptom.** Drain and stop two of five nodes. Zero both checkpoint roots of a third node's store, and start it. Its volume has two current
replicas. Expected: the store is formatted, and the volume has three replicas after 1 s, as with only one node stopped. Observed: after 60 s
the node still logs `not erased yet: the stores at ... do not answer`. `status` does not connect the two. In a larger cluster the replicas
move elsewhere, and only the disk stays unused.

**Cause.** `SurveyOtherStores` (`src/node/damaged_store.cc`) fails if two stores of the whole cluster are silent, whatever they hold. Each
attempt, every 15 s, surveys every store.

**Related.** [dead_node_stops_every_split](dead_node_stops_every_split.md). By reading, three damaged stores keep each other from being
formatted for good.

**Attempts.** None. An untried fix: while the catalog is confirmed, ask only the members of this store's volumes. At least ignore silent
stores that no record names.

**Test.** `tests/reproductions/fleet/unrelated_dead_nodes_keep_damaged_store.py` is expected to fail.
