# One moved disk and one replaced disk leave a volume unavailable

Status: open

Found by a model that tested the stores, the replicas and the writer under faults.

**Symptom.** One node's store is moved to another file, and another node gets an empty disk. Every node runs and two replicas
have every write, but requests wait, and `status` advises `force-recover`.

**Cause.** An unverified replica counts only once every voter has answered or is known to have lost its copy. A suspect or
missing replica is known to, but a replaced disk is not: its address belongs to another store, so the writer sees it as unreachable.

**Fix.** None has been tried yet.

**Test.** `tests/reproductions/history/moved_disk_beside_replaced_disk.py`, which is expected to fail.
