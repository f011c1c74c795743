# Volumes were deleted because of a record from a backup

Status: fixed

Other scripts: `import_deletes_used_creating_volume`, `import_deletes_complete_volume_after_restore`,
`delete_ignores_attachment_after_restore`, `restored_deleting_record_deletes_volume`.

**Found by** models that tested backup and restore, and that ran leads from a reading of the code.

**Symptom.** After a restore of etcd, healthy and attached volumes were deleted: by the controller if the record was `creating` or
`deleting`, by `import` if it said `importing`, and by a `delete` without `--force`.

**Cause.** Each path asked only the members of the old record, or nobody, and took missing members for an unused volume. The tombstone then
made the controller delete every replica of the volume id, whatever its generation.

**Fix.** These paths remove or reuse a replica:

| Path | Evidence from the stores | The replica checks |
|---|---|---|
| `delete`, the cleanup of `import` and `bench` | `CheckRecord` | the record's generation, its client and its VM |
| An abandoned `creating` or `deleting` record | `CheckRecord` | the same |
| A creation that fails | It made the replicas itself | generation 1 |
| The replicas of a tombstone | No replica is above the tombstone's generation | that generation |
| A removed member | The layout is committed, with three current replicas | the record's generation |
| A learner in a suspect replica's blocks | The other two are current | an earlier generation |
| Half-copied replicas in `force-recover` | A survey of all stores | the newest generation |

`CheckRecord` asks the members. A quorum that knows no other layout confirms the record, because any later layout needs one of them.
Otherwise it asks every store for the volume id. A replica that is ahead rewrites the record. Two silent nodes could hide a quorum, so
the caller then waits or refuses. A node that has not registered again cannot be asked: for that case, and for `--ignore-unreachable`, the tombstone
has a generation. The controller keeps later replicas and removes their tombstone, and `catalog rebuild` restores the volume.

The tombstone of a confirmed record covers one more generation. A member that was down may hold a successor that a restore undid, and would otherwise stay for good.

Resolving a conflict of layouts also kept the record's `importing` flag. It now stays only if every layout has it.

**Rejected.** Asking every store for every deletion: 600 requests for each volume of a bulk deletion, for nothing that the quorum does not prove.

**Cost.** While stores of two nodes are silent or failed, a record without a quorum is removed only by `delete --ignore-unreachable`. That includes an interrupted creation
with fewer than two replicas. A controller of 0.2 ignores the tombstone's generation.

**Tests.** `OutdatedRecordTest`.
