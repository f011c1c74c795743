# Discards on a full overcommitted store

**Problem.** A replica appends its volume's entries in order, and maps a write's extents as it appends it. On a full store the discard that would free an extent
therefore waited behind the write that needed one ([the bug](bugs/overcommit_full.md)).

| Option | Why not |
|---|---|
| Withdraw the waiting writes with a new epoch | Built as b0138e0, and reverted. With unequal stores the epoch inherited the write and [never started](bugs/discard_on_full_store_blocks_reads.md) |
| A reserve of extents for the entries before a discard | A writer has up to 1,024 uncommitted blocks, which can need 4 GiB for each replica |
| Journal a write without its extent | The flusher would stop at it, and with it every volume of the shard |
| Report a share of the spare extents as a credit | An idle writer's credit is stale, or else strands extents. The writer also cannot tell which writes allocate |
| **Ask for the extent before the write gets a seq** | Built |

**Design.** An overcommitted store is *low on space* below a sixteenth of its extents plus 8 GiB, and says so in each `Progress`, and within a second to an idle writer.
The writer then sends it a `SpaceRequest` for each extent that it has not been granted. The replica maps and pins the extent, or refuses. A write is numbered
when a quorum has its extents. Discards, and writes to granted extents, pass a waiting write unless they overlap it.

Nothing that has a seq is withdrawn or reordered, and no waiting write has been acknowledged, so the protocol's safety argument is unchanged. Pins are not durable, and no format changes.
A store of release 0.3 never reports the state and so gets no request. A gateway of release 0.3 ignores it, and behaves as before.

The first version moved the selected entry to the front before the pacer had admitted it. A model that read the code found that this could separate the parts of one write, so that
the last part, which acknowledges the write, passed the first. An entry now moves only when it gets its seq. No run had shown that loss.

**Cost.** None without overcommit, or above the threshold. Below it, a session's first write to each extent, and its first after a discard there, takes one more round trip. That was not timed.

**What can still block a discard.**

- A write that needs space to preserve a snapshot's block, and a flatten's copy. Neither is requested.
- Writes that were numbered above the threshold, if they use up all of it, or while the quorum waited for a resync.
- A waiting write that the discard overlaps, or so many that the guest's queue has no slot for the discard.

**Tests.** `FullStoreDiscardTest`. A quarter of the simulator's seeds have overcommitted stores, which are always low on space but never full: 600 seeds each passed plain, and with `--shards`, `--snapshots` and `--clones`.
