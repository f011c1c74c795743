# One full store keeps a node's other stores down

Status: open

Found by a model that tested the store.

**Symptom.** One store that waits for space at a start keeps all of its node's stores down. Every volume on
the node's healthy disks loses a copy, and `status` says only "Connection refused".

**Cause.** `DiskStore::Boot` retries ENOSPC without a limit, and the node serves no store until all have
opened.

**Fix.** No fix has been tried yet. One option: serve each store as soon as it opens.

**Test.** `tests/reproductions/store/full_store_blocks_node_start.py`, which is expected to fail. The result
depends on timing, so a pass does not fail the suite.
