# The order of flushing

**Problem.** Many block-region writes must be in flight, yet an older version must never land over a
newer one, a torn block must be repairable, and journal space must be freed without a sync per block.

Options, compared on paper:

1. **Independent workers with a lock per block.** Every block needs state, the tail moves only as fast
   as the slowest worker, and adjacent blocks are rarely merged.
2. **Rounds over a prefix of the journal.** A round picks each block's newest stable version, sorts by
   device offset, merges neighbours and keeps up to 32 writes in flight. Each block is written once,
   and the next round starts when all have completed, so no lock is needed. This is built.

The cost is that the device queue drains between rounds. The sync and the checkpoint of one round
overlap the writes of the next. A version is skipped if a newer *stable* one exists anywhere in the
journal, because recovery is sure to find that one. For one block rewritten 4,096 times, under 1% of the
versions reach the block region (test F3).

A round waits for the block-region reads that started before it; later reads of its blocks are served by
the dirty map. Retrying a read after a checksum mismatch would avoid the wait, but CRC32C cannot prove
that the bytes are the expected ones.

**Entries that a peer needs** do not hold the tail. Their blocks go into a durable change record when
they are flushed, and they stay readable until the ring overwrites them. That gives the whole journal to
retention at no cost in space. The price is that a restart forgets them, so a peer that was behind them
resyncs from the change record.

## What the model test found

`tests/unit/store/crash_test.cc` runs random operations, power cuts, failed syncs and full file systems
against a model. It and the named tests found these in the first implementation:

| Bug | Effect | Fix |
|---|---|---|
| A checkpoint saw the log at the journal's head, not at its own position | A truncation took effect before earlier mutations, and its extents were reused while recovery still needed them | Truncated entries stay until the flusher passes the truncation |
| A deleted replica's spill reserve was released before the checkpoint | A full store refused to open after a crash | It is held until then |
| Freed spill extents were counted as free before they rejoined the reserve | The same | The order is reversed |
| Copies did not wait for older entries | A repaired block was overwritten by the entry that it replaced | A copy waits until the stable seq at its copier's creation is flushed |
| Each large discard added a record per extent unless no block at all had been written since the last | A guest could overflow the checkpoint log | An extent is discarded once per round until it is written again |

The first three together made about one seed in 40 fail to open. The first two fixes left 6 of 700, and
the third none.

Nine deliberate bugs then checked the tests. Three went unnoticed, also by 30 seeds of the model test:
freeing the journal before the checkpoint, skipping a version for one that is not yet stable, and
omitting the sync at boot. Each needs a long delay at one exact point, and each now has a named test.
