# New volumes are placed on stores whose file systems are full

Status: fixed

Found by a model that tested the operator's tools.

**Symptom.** Two of five nodes have full file systems, and `status` warns of both. `volume create` puts replicas on both and succeeds. The new
volume's writes wait once those journals are full, although the other three nodes have room.

**Cause.** `Placer` makes a candidate of every store that answers, and ranks it by its reservations. It ignores the store's `space_shortage`.

**Fix.** Placement chooses a store whose writes wait for space only if no other is eligible.

**Cost.** That outranks the racks, so two replicas may share one. A store reports a full file system only after a write has failed.

**Test.** `test_new_volume_is_writable_beside_two_full_stores`.
