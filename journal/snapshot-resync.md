# A resync that keeps its snapshots

## Problem

A resync overwrote the blocks of the replica's newest snapshot, and imported them afterwards. So it [destroyed copies](bugs/resync_erases_last_copy_of_snapshots.md) before any peer had shown that it could supply them.

| Option | |
|---|---|
| Read the snapshots from a peer before the resync | Rejected: the peer can fail afterwards, and a volume whose quorum needs the resync would wait |
| Preserve what the resync overwrites | Chosen |

## Design

- `SnapshotSet::PrepareResync` records the key of the last delta. That delta stays open until the import starts. It takes the blocks that log entries and copies overwrite, and a copy waits until that is durable.
- A snapshot that is added for an import is *covered*: reads of older snapshots pass over it. So a snapshot that no peer can supply no longer makes the older ones unreadable. A replica's replies omit
  a covered snapshot, and the wire format is unchanged.

## A wrong guess

The first version took the open delta for a superset of the snapshot's changes. But a block can change and change back while the replica is away, such as a hole that is written and discarded. The resync
leaves it alone, an imported later snapshot has the version in between, and the older snapshot then read that. An existing scenario and 4 of 500 random seeds showed it.

- Before a block is imported to a covered snapshot, the snapshot that covers it preserves its own version.
- The resync also fetches a peer's list of that snapshot's changes, and preserves its own version of any further block.

## Limits

In these cases the snapshot becomes incomplete and is imported, as in release 0.4.0:

- The format version is below 5.
- The replica's log is not proven to be a prefix of the writer's, and its last marker is beyond the released seq that it has saved. Every member has had the log up to that seq, so it trusts the earlier snapshots
  (`P9ResyncOfAnUnprovenLogKeepsTheOnlyIntactCopyOfABlock`).
- An overcommitted store has no space for the blocks, or the delta's index is lost during the resync.
- The store is [too full for the blocks that a missed snapshot repeats](bugs/resync_doubles_snapshot_space.md), and a peer has supplied them intact.
- The node crashes between the start of the import and the record of that start. The preserved blocks remain.

By reading: if no peer could list the snapshot's changes, its list lacks the blocks that changed back between two snapshots. Reads and differences between snapshots are right. A peer whose log ends inside that interval, and that imports the snapshot
from this replica, could keep the version in between. The scrub's comparison would report that.

## The check

`LastCopyChecker` opens a copy of every disk after each step, and reads each volume and snapshot. It fails a run in which the last intact copy of a block disappears without a fault, or in which two replicas differ in a snapshot.
It runs in the seeds with `--snapshots` and `--clones`. Their faults damage one node at a time, so they passed 100 seeds on release 0.4.0's logic. `LastCopyTest` therefore damages every copy of a block but one, and fails reads on every disk, beside resyncs,
replacements, merges, splits and moves between shards. On that logic, with only the split fixed, 30 of its 40 seeds failed. It has no clones and no forced recoveries.
