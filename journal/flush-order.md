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

## From memory, or from the journal

Commit 57d46b0 builds the other design: a stable entry drops its payload, reads of its blocks go to the
journal, and each round reads its part of the journal back and verifies it. It is not complete: a read
of a dirty block does not yet hold back the reuse of the journal, and one test that delays journal reads
fails. Three alternating runs of `walbd_store_bench --replicas 8 --replica-size 128M --write-size 2G` on
tmpfs, on a machine with a load average near 70:

| | From memory (kept) | From the journal |
|---|--:|--:|
| CPU per block, µs | 3.9, 3.7, 4.2 | 6.6, 5.8, 4.7 |
| Peak memory while the flusher keeps up, MiB | 41 | 109 |
| Peak memory with 1.75 GiB unflushed, MiB | 1,842 | 109 |

Reading back saves memory only while the flusher is behind, and adds half to the device's traffic just
then. While the flusher keeps up it used more, because its rounds grew. The journal's size already
bounds the memory, so there is no switch.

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

**Structure.** `FlushRound` once had eight jobs, and changed extent maps while it decided what to write. It now selects entries and allocates extents,
`BuildFlushPlan` decides the writes without changing the store, and `ExecuteFlushPlan` makes them. Between the two, the plan names every block that will change while
the block region still has the old content, which is where a copy-on-write step would go. Spills and copies are added to the plan afterwards, because a spill may first wait
for a checkpoint. Allocating everything before planning would give one pure call, but changes which superseded versions are skipped. `BlockRegion` has the allocator, the spill
reserve and the checksums, and knows no journal, so that several journals could share it. The event counts of simulator seeds 1 to 100 were the same before and after.
