# A checkpoint rested on a flush that had failed

Status: fixed

**Found by** a model that tested durability on a FUSE model of a write cache without FUA (`failed_flush_retried_on_enospc`,
`checkpoint_overtakes_failed_flush`).

**Symptom.** After one failed flush, 36 to 108 blocks were lost on that node, with health `ok`.

**Cause.** On such a disk a synchronous write flushes the whole cache, and a failure is reported to one operation only. If that was a
journal write, the flusher's own sync succeeded and its checkpoint freed the journal. With ENOSPC the write was just repeated. With
EIO the store stopped, but possibly after the checkpoint.

**Fix.** `StoreDevice::Sync` also waits for every sync and synchronous write that was submitted before it completed. `UnsyncedWrites`
keeps the data of each write until a sync has covered it. After a synchronous write has failed with ENOSPC, the last version of each
block is written again, while newer writes wait, and then synced. Failing the store would have ended the promise that a full file
system only delays writes.

**Cost.** A checkpoint waits for the journal writes in flight. A flushed payload stays in memory until its round's sync.

**Tests.** `FailedFlushTest`.

**Reproduction.** `failed_flush_retried_on_enospc` expected the store to stop, and it now repeats the writes instead. The
adapted script leaves such a store running, and still verifies every block after each of 25 faults.
