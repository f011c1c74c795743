# An unforced drain of a full store puts two replicas in one rack

Status: fixed

Found by a model that tested the [drain of a full store](full_store_cannot_drain.md).

**Symptom.** A drain starts without `--force`, and the only other node of its rack then stops. A lagging replica of the full store moves to a
rack that has another replica. The drain should wait, as it does for a current replica.

**Cause.** `PlanSlowVoterReplacement` plans that move, and only `MovePlanner` sets `max_shared_rack_count` for `keeps_racks_distinct`.

**Fix.** `Placer` applies the limit to every move. A first attempt in `VolumeRepair::PlaceLearner` did not fix the bug.

**Cost.** The replica stays behind until its rack has a node again, or the drain is forced.

**Test.** `tests/cluster/test_full_store_drain_racks.py`.
