# Deleting a snapshot frees nothing on a full file system

Status: open

Found by a model that tested snapshots and clones.

**Trigger.** One ordinary fault: snapshots fill the ext4 file system of sparse store files.

**Symptom.** Overwrite a volume of 64 MiB after each of three snapshots until ext4 is full and the writer waits. Delete all three snapshots,
which hold over 128 MiB. Expected: the space returns and the writes complete, as they do after `volume delete` of a smaller volume (the
script's control). Observed: each command exits 0 and `snapshot list` is empty, but 0 MiB are free 45 s later and the writes still wait. The
operator has lost the snapshots and gained nothing.

**Cause.** A deletion is an edit for the flusher (`src/store/stored_snapshot_set.cc`, `src/store/snapshot_preserver.cc`), which is waiting
for space inside a round. The no-space handler (`src/store/checkpointer.cc`) discards only deleted replicas.

**Related.** By reading, merges, repairs and imports of snapshots wait in the same queue.

**Attempts.** None. An untried fix: in the no-space handler, also discard the extents of the leading deltas whose snapshots a durable layout
has deleted.

**Test.** `tests/reproductions/snapshots/snapshot_delete_frees_nothing_on_full_file_system.py` is expected to fail.
