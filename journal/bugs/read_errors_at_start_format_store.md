# Read errors at a start made a node format its intact store

Status: fixed

A model that tested durability found it. Reads that failed for 100 ms were enough. With a lagging second replica and one
bad block on the third, the last good copy was erased.

**Cause.** A store that failed to open once was formatted half a second later. The guard counted any replica that was
neither resyncing nor suspect, even one that lacked every write.

**Fix.** The node opens the store again before each decision, and formats it only directly after another failure that is not
an I/O error. A start is repeated three times after an I/O error. The guard requires replicas that are current and know of no damaged block.

**Cost.** A disk that fails for good is reported 1.5 s later. A damaged store stays failed until its volumes' other
replicas have caught up.

**Tests.** `NodeTest.StoreIsOpenedAgainAfterReadErrorsAtItsStart` and
`test_damaged_store.py::test_damaged_store_is_kept_while_another_replica_lags`.
