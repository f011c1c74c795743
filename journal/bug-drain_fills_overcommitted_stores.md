# A drain or a repair fills overcommitted stores

Status: open

Found by a model that tested upgrades and node management.

**Symptom.** With `overcommit_ratio` above 1, a drain or a repair can fill every other store, and writes to
new space wait. A drain without `--force` is accepted and fills the remaining stores. Writes to new space then
wait on all volumes, with `Health: ok`. The repair of a lost node does the same.

**Cause.** `CheckDrain` and `Placer` compare reservations, and never allocated bytes.

**Fix.** No fix has been tried yet. One option: require free extents for the moved data, and abandon a move
whose target is nearly full.

**Test.** `tests/reproductions/upgrade/drain_fills_overcommitted_stores.py`, which is expected to fail.
