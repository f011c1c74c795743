# A drain that cannot fit never ends, and gives no cause

Status: open

Found by a model that tested upgrades and node management.

**Symptom.** `drain --wait` never ends, with no cause, if the other stores are at their replica limit. The
controller logs that only a few MiB fit on stores that are nearly empty.

**Cause.** `SimulateDrain` ignores the replica limit and the overhead of a reservation.

**Fix.** No fix has been tried yet. One option: report the limit in the store's statistics, and use it in
`Placer`.

**Test.** `tests/reproductions/upgrade/drain_accepted_but_cannot_fit.py`, which is expected to fail.
