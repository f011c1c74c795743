# Names, ids and missing records

## Problem

A record's key is the volume's name, and a name can change. Clones, snapshot readers and ended attachments kept a name for longer than a request. After a restore of etcd, the code took a
missing record for a deleted volume or a free name, and a taken name for a reason to undo a rename. [The bugs](bugs/restore_reverts_renames.md) served one volume under another's name.

## Options

None was measured.

| Option | Why not |
|---|---|
| Key the records by id, with names as an index | It changes every record of a running cluster, and release 0.4 could not read them during an upgrade. |
| An index from id to name | It needs a backfill, and would lack the parents that release 0.4 has renamed. A search of the catalog is needed only after a rename. |
| Stay unconfirmed while any replica has no record | One remnant of a deleted volume would stop every attach until an operator decides. |
| Let the confirmation create the missing records | `catalog rebuild` asks the operator about remnants and conflicts. |
| Ask every store at each creation | A creation asks 24 stores, so that its cost does not grow with the cluster. |
| An epoch for each creation | One header write on every store. |
| Write a parent's new members into its clones' layouts | Each move of a golden image would rewrite thousands of records. |

## Choice

- `Catalog::GetVolume` is the one place that decides whether a name is absent. It says so only if the catalog is confirmed and the name is not *reserved*. A confirmation, a rebuild and the
  leader's survey reserve the names of replicas without a record.
- Every lost change of a name is noticed. A rename opens an epoch, a deletion has its tombstone, and a store keeps its eight latest creations in memory. It reads their records only
  when its watch breaks, so a creation costs nothing.
- `AdoptNewerLayout` repeats lost renames in the order of their dependencies. It drops a record rather than give a volume its former name.
- `VolumeTracker` finds a record by id. It tries the last known name, and then searches the catalog.

`RestorePointTest` restores etcd from each revision of random histories, with and without a controller, from etcd's snapshot and from a backup.
