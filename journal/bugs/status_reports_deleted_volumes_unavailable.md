# `status` reports deleted volumes as unavailable

Status: open

Found by a model that tested large clusters.

**Trigger.** Plain use: more than 64 volumes are deleted while one `status` runs. The larger the catalog, the longer that is.

**Symptom.** Beside 6,000 volumes on 9 nodes, delete 3,000 others with three commands. Run `status` meanwhile. Expected: the health stays
`ok`, because nothing has failed. Observed: the health is `unavailable`, with up to 116 volumes that `have lost two replicas` or are
`without a quorum`, and the advice to run `force-recover`. One command deleting 6,000 of 15,000 volumes on 120 nodes showed it too.

**Cause.** `status` lists the records before it surveys the stores. `DropDeletedVolumes` (`src/controller/cluster_status.cc`) rereads only
`kMaxRereadRecords`, 64, of the volumes whose replicas have gone, and reports the others.

**Related.** By reading, `status --check`, `GET /v1/status` and `safe-to-stop` use the same result, and `ReassessVolumes` has a like limit
of 256 for moves.

**Attempts.** None. An untried fix: reread all of them in batches, or list the records again if there are many.

**Test.** `tests/reproductions/fleet/status_reports_deleted_volumes_unavailable.py` is expected to fail.
