# Stalled repairs took turns, and a possible repair never started

Status: fixed

Found by a model that tested the store.

**Symptom.** One node's file system is full, and twice `max_repairs_per_node` detached volumes lag on it. Another volume's repair has failed once, for lack
of room. After a node with room is added, that volume stays on two copies. Release 0.2 behaves alike.

**Cause.** The queue ordered failed repairs by name. Whenever one set of stalled repairs gave way, the other set was ahead of that volume.

**Fix.** Among volumes with equally many current replicas, the oldest failure goes first. The finder's script now sees the repair after 116 s.
A volume with fewer current replicas still goes first, by design, even if its repair keeps stalling.

**Test.** `ControllerTest.StalledRepairsDoNotStarveOneThatHasFailedBefore`.
