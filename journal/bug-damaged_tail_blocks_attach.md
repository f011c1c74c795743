# One damaged byte in an uncommitted entry keeps a volume unavailable

Status: open

Found by a model that tested the stores, the replicas and the writer under faults.

**Symptom.** A write reaches only replica A, and one byte of it is damaged there. With C down or on a replaced disk, no attach
completes, although A and B have every acknowledged write. `status` says `degraded`, and `force-recover` refuses.

**Cause.** The writer adopts A's log, and B cannot fetch the damaged entry. The writer can choose another log only with a quorum
that excludes A. Recovery corrects a single byte only in the last batch, not in earlier batches or spills.

**Fix.** None has been tried yet. Waiting is right while C may return, because A and C may have acknowledged the entry.
Correcting single bytes everywhere would leave the same hang for a damaged sector. A replica should report such an entry, so that
`status` names it and `force-recover` accepts the volume.

**Test.** `tests/reproductions/history/damaged_tail_blocks_attach.py`, which is expected to fail.
