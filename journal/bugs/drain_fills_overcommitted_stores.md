# A drain or a repair fills overcommitted stores

Status: fixed

Found by a model that tested upgrades and node management.

**Symptom.** With `overcommit_ratio` above 1, a drain or a repair can fill every other store, and writes to
new space wait. A drain without `--force` is accepted and fills the remaining stores. Writes to new space then
wait on all volumes, with `Health: ok`. The repair of a lost node does the same.

**Cause.** `CheckDrain` and `Placer` compare reservations, and never allocated bytes.

**Fix.** Replicas report their allocated size. A copy goes to an overcommitted store only if 5% stays free
after it and the copies in progress.

**Cost.** A volume stays on two replicas rather than fill a store.

**Test.** `RedundancyTest.DrainIsRefusedIfTheDataExceedsAnOvercommittedStore` and
`RedundancyTest.RepairsDoNotFillAnOvercommittedStore`.
