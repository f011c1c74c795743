# `catalog rebuild` overlooks a store that could not be opened

Status: fixed

Found by a model that read the code around the [same mistake in `drain`](drain_ignores_unopened_store.md).

**Symptom.** etcd is lost, and three nodes start without the stores that hold a volume. `catalog rebuild` prints "Restored 0 of 0" and exits 0.

**Cause.** Such a store is registered with id 0, and `ListSilentNodes` saw only stores with an id. `delete`, `create` and `force-recover` use
the same list to judge whether a restored record may be outdated.

**Fix.** `Topology` keeps the unopened stores, and their nodes count as silent. A disk that is refused as a copy of another node's does not count.

**Cost.** Beside a dead disk that is still configured, the rebuild needs `--ignore-absent-stores`.

**Test.** `test_rebuild_fails_beside_unopened_stores`.
