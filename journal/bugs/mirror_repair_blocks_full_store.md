# A full store never opens if its last checkpoint is in one mirror

Status: fixed

Found by a model that tested the store.

**Symptom.** A store's file system becomes full, and its node is stopped and started. The store never opens. With two such nodes,
reads hang and `volume delete` fails, which breaks the promises that both work on a full file system. No data is lost.

**Cause.** The file system's last free block went to mirror 0 of a checkpoint, so mirror 1 lacks that checkpoint.
`CheckpointLog::Recover` awaits `RepairMirror`, whose write into a hole of the file is retried until there is space.

**Fix.** Recovery waits for a repair only until a write finds the file system full. The repair then continues in the background, and the next
checkpoint waits for it. If the only copy is damaged meanwhile, the store does not roll back silently: the boot's journal batch names that checkpoint.

**Test.** `DeviceFaultTest.S7StoreOpensWithoutSpaceForTheSecondMirrorAndRepairsItLater`. The finder's script, which left one free block
on each node, passes too.
