# Deleting former parents of clones overloads etcd

Status: open

Found by a model that tested large clusters.

**Trigger.** Plain use: deleting many volumes at once whose snapshots have ever been cloned, in a large catalog.

**Symptom.** Create 40,000 volumes without snapshots. Snapshot and clone 65 of them, and delete the clones. Delete one, and then the other
64 in one command, twice. Expected: the command takes 0.2 s and etcd stays at 210 MiB, as when the snapshots were never cloned. One such
volume alone takes 0.5 s. Observed: both attempts exit 1 with `no reply within 5000 ms`, and delete only a few volumes. etcd grows from 220
MiB to 1.8 to 2.5 GiB. With 128 volumes on a busier machine, none was deleted and etcd reached 3.7 GiB.

**Cause.** `CheckHasNoClones` (`src/controller/clone_admin.cc`) reads every volume record and surveys every store, for each volume.
`src/admin/volume_operations.cc` runs 64 at once, which is 1,024 range reads of 2,500 records.

**Related.** Each deletion of a snapshot that was cloned does the same, and the API does not limit their number (by reading). So does each
`NBD_OPT_LIST` (`src/gateway/export_router.cc`): 128 at once on one gateway's socket all failed, and took etcd to 2.4 GiB.

**Attempts.** None. An untried fix: share one listing among concurrent callers, or keep an index key for each clone under its parent's
snapshot id.

**Test.** `tests/reproductions/fleet/deleting_former_parents_overloads_etcd.py` is expected to fail. It has 2,000 volumes, and counts the
bytes that etcd sends.
