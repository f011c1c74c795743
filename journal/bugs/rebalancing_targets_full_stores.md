# Rebalancing moves replicas to stores whose file systems are full

Status: fixed

Found by a model that tested the [placement of new volumes beside full stores](full_store_gets_new_volumes.md).

**Symptom.** Two of five stores report a full file system, and new volumes are placed on the other three. Rebalancing then moves their replicas
to the full stores. A volume with two replicas there stops completing writes once those journals are full, although three nodes have room.

**Cause.** `MovePlanner` makes a target of every store that answers, and passes it as `required_store_id`, so the rank that `Placer` gives a
full store has no effect. Those stores have the lowest reservations, because placement avoids them. A replica without data needs no space to become current.

**Fix.** A store that is out of space is no target of an automatic move, and balancing ignores it.

**Test.** `tests/cluster/test_full_store_rebalancing.py`.
