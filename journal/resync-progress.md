# A resync that keeps its progress, and flapping nodes

## The problem

With 16 MiB journals and a resync of 16 s under writes, a target that was away for 3 s in every 9 never finished: ten attempts each reached 40%.
The cursor did survive a restart. But 3 s of writes wrap the peers' journals, so the target's log had a gap and was restarted, and that reset the cursor.
It had to: blocks below the cursor had missed the writes of the gap, and the source could not say which. Its change record is one bitmap of everything
since the target's base.

## Options

Only the last was built. The others were rejected on paper.

| Option | Result |
|---|---|
| Compare the copied blocks by hash after each gap | No new state, but each attempt reads all earlier work on both sides, so it still does not finish within a window. |
| The target saves its set of missing blocks, and the source then clears its record | That set is up to 3.2 MiB for 100 GiB, and a replica's metadata has 16 KiB. |
| The target tells the source when to start a second bitmap | A new message and state for each target, which both peers need before the gap happens. |
| The source keeps a list of (seq, range) | 16 bytes an entry: 24 MiB for 10 s at 150,000 writes/s. |
| **The source divides its recent changes by seq** | No new message: `ListBlocksRequest` already names a seq. |

## The design

- `store/recent_changes.h` keeps bitmaps of consecutive seq ranges, at most three of each size from 64 to 524,288 entries. An answer has at most 1.5 times the
  entries that were asked for, plus 64. It is filled only while a peer lags.
- When the target restarts its log, it records (cursor, last seq of that log) in its resync mark, in the same journal record. A block below that cursor is
  correct unless it changed after that seq. The copy starts from block 0 again and asks for each range with its own seq. Up to 32 such ranges form a staircase.
- Continuing from the cursor and wrapping around looks better, and is not: a region that is visited later is listed with all changes since its last visit, the log's
  included. With 3 s in 9 away, it converges if the copy is 1.5 times as fast as the writes. Starting from block 0 needs 0.5 to 0.75 times.

The segments are not durable. A source that restarts during the resync answers from its durable record again, which is correct and repeats work.

## Results

`RepairBudgetTest.F7ResyncKeepsItsProgress*` runs the case above in the simulator, with power cuts and with partitions. The 16 s resync ends within four outages
on each of four seeds. `test_repair_progress.py` checks on processes that the remaining blocks grow by less than 4 MiB over an outage that changes 1 MiB.

**A wrong guess:** that a more exact list is always better. At first every query used the segments. Two scenarios then timed out: 114,000 scattered discards,
which the coarsened durable record lists as a few long runs of holes, were copied block by block. A query for the whole record now uses the durable one.

## Flapping nodes

A node that was away for 7 s and back for 1 s, with a timeout of 10 s, was never replaced. There were two causes. Each return restarted the store's timer.
And a learner was dropped whenever the voter that it replaced answered, so a shorter timeout alone would have started and abandoned one copy in each cycle.

| Option | Result |
|---|---|
| Restart the timer only when the replica is current | Under a light load it is current within the 1 s, so nothing changes. |
| One timer for each store, until all of its replicas are current | One replica that is stuck for another reason would have all the others replaced at the next reboot. |
| **For each replica, the time not current less the time current** | Chosen: `controller/flap_tracker.h`. |

The deficit counts only from an outage on, and takes effect only in a second one, so a long resync alone replaces nothing. In `FlappingNodeTest`, 7 s away and 1 s back
leads to one learner and one replacement, although the copy takes two cycles. 4 s away and 12 s back leads to none.

## The detailed rules, as of commit 784d5b95

A resync [keeps its progress](resync-progress.md). Its cursor survives a restart. If its log falls behind again, steps 1 to 3 repeat, and a block that is
already copied is copied again only if it changed after the end of that log. The source knows those changes for its last 3 million entries,
in memory. A source that has restarted lists all changes since the base. Before format version 4, a restarted log restarts the copy.

An *overrun* is a failure to catch up while connected to one writer: a resync that restarts, another
resync while the store throttles appends, or 10 s of replay in which the lag grew. After three, the
replica reports that it is **too slow**, until it has neither replayed nor resynced for 60 s. Its log
then has priority: each batch of step 3 waits, for at most 10 s, until the log holds the entries that
were committed before it. The copy returns to full speed when the log has caught up.
