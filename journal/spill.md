# Why uncommitted entries are spilled

**Problem.** The journal is one ring for 200 replicas. A writer that dies leaves entries that are durable
here but not known to be committed. They reach the tail within seconds, and the next writer may attach
days later.

| Option | Why not |
|---|---|
| Flush them | The next writer may truncate them, and the old blocks would be gone |
| Drop them | They may be one of the two acknowledged copies (P1) |
| Wait for a writer or ask the peers | One dead VM, or a partition, would stop every volume on the store |
| Append them again at the head | It needs journal space to free journal space, and 200 full tails are 1.6 GiB of a 2 GiB ring |
| Move them to space reserved for the replica | Built |

A replica accepts at most 2,048 uncommitted blocks, so the reserve is bounded. The flusher waits 300 ms
for a commit mark, [2 s if its backlog is small](saturated-fleet.md), or less if half the journal is waiting or a flush, copy or deletion is. Then it writes
the payloads to extents of the block region and lists the entries in the checkpoint. They stay in RAM and
remain part of the log.

A changed spill is written whole to new extents, and the old ones are freed after the checkpoint. That
keeps a spill immutable, and doubles the reserve to 6 extents, 23.8 MiB a replica. It is 0.02% of a
100 GiB volume, but dominates a very small one.

In test S11 a full 8 MiB tail passes through a 4 MiB journal, another volume then wraps the journal ten
times with no write slower than 20 ms of simulated time, and the tail is intact after a power cut.

The reserve was the hardest invariant to keep: recovery must find it free at *every* checkpoint, not only
in the running store. [Flush order](flush-order.md) lists three bugs that broke it.
