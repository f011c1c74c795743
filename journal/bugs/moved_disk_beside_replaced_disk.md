# One moved disk and one replaced disk leave a volume unavailable

Status: open

Found by a model that tested the stores, the replicas and the writer under faults.

**Symptom.** One node's store is moved to another file, and another node gets an empty disk. Every node runs and two replicas
have every write, but requests wait, and `status` advises `force-recover`.

**Cause.** An unverified replica counts only once every voter has answered or is known to have lost its copy. A suspect or
missing replica is known to, but a replaced disk is not: its address belongs to another store, so the writer sees it as unreachable.

**Fix.** None. Counting the replaced disk as lost was rejected: a disk that is on its way to another node looks the same to the writer
and to the controller. If the moved disk is an old copy, that one has the only copy of acknowledged writes, and reads would return old
data. `force-recover` is the operator's statement that the disk is gone, and keeps the higher log.

**Test.** `tests/reproductions/history/moved_disk_beside_replaced_disk.py`, which is expected to fail.
