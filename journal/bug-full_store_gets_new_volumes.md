# New volumes are placed on stores whose file systems are full

Status: open

Found by a model that tested the operator's tools.

**Symptom.** Two of five nodes have full file systems, and `status` warns of both. `volume create` puts replicas on both and succeeds. The new
volume's writes wait once those journals are full, although the other three nodes have room.

**Cause.** `Placer` makes a candidate of every store that answers, and ranks it by its reservations. It ignores the store's `space_shortage`.

**Fix.** None.

**Test.** `test_new_volume_is_writable_beside_two_full_stores` in `tests/cluster/test_full_store_placement.py`, whose trigger is expected
to fail.
