# A full store never opens if its last checkpoint is in one mirror

Status: open

Found by a model that tested the store.

**Symptom.** A store's file system becomes full, and its node is stopped and started. The store never opens. With two such nodes,
reads hang and `volume delete` fails, which breaks the promises that both work on a full file system. No data is lost.

**Cause.** The file system's last free block went to mirror 0 of a checkpoint, so mirror 1 lacks that checkpoint.
`CheckpointLog::Recover` awaits `RepairMirror`, whose write into a hole of the file is retried until there is space.

**Attempts.** None.

**Test.** `tests/reproductions/store/mirror_repair_blocks_full_store.py` leaves one free block, and is expected to fail. Its control
leaves two.
