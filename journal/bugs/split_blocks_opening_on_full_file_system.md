# A store whose split fills the file system does not open

Status: fixed

Found by a model that tested the store.

**Trigger.** One ordinary fault at a rare moment: the file system fills up during a store's split, after the superblock is written. By
reading, that is so if the free space at the start is within a window of about 60 KiB. Every store that is upgraded from release 0.3 splits
once.

**Symptom.** A stopped store with one shard gets `max_shard_count = 8`. Its node is started with 0, 16, 32, ... KiB free. Expected: the
store serves, with one shard or with all, as it does with less and with more free space. Observed: with 64 KiB free the store does not open,
and retries its writes without end. `status` says only `Connection refused`. `volume delete` frees nothing there. It serves once another
file is removed.

**Cause.** `src/store/store_boot.cc` takes any ENOSPC of `WriteSplit` for a postponed split, although the superblock may name the shards
already. Their recoveries then wait in `src/store/checkpoint_log.cc` for `WriteRoot` of mirror 0, whose blocks are holes. The repair of a
checkpoint mirror, a few lines below, does continue in the background.

**Related.** `src/store/store_boot.cc` ([crash_in_move_blocks_opening](crash_in_move_blocks_opening.md)).

**Fix.** A recovery repairs a root as it repairs a mirror: in the background, once the write has found the file system full. The next checkpoint and the next root wait for that repair.

**Cost.** The root has one copy until there is space.

**Test.** `SplitTest.StoreOpensIfItsFileSystemFillsAtAnyWrite`.
