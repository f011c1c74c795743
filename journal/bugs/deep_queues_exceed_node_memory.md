# Deep queues took a node past its memory budget

Status: fixed

Found by the models that built and checked walbd, and recorded in its manual or journal. A model that tested the store reproduced it.

**Symptom.** The benchmark's `write` row peaked at 2.3 GiB with a journal of 2 GiB, 2% past the budget of 2,304 MiB.
With the flusher stopped by a full file system, writes of 4 KiB filled the journal. After the flush, writes of 128 KiB filled it again.
The node peaked at 2,402 and 2,529 MiB in two runs, although its unflushed data never exceeded 1,792 MiB.

**Cause.** jemalloc kept freed memory for 10 s, and the new load did not reuse it. With the decay disabled, six alternating loads that each
filled a journal of 256 MiB took a node of release 0.2 to 765 MiB. With [one arena](gateway_threads_keep_freed_memory.md), it still reached 452 MiB in the second load,
and 464 MiB in the tenth. Why large writes do not reuse the memory of small ones is not established.

**Fix.** The decay time is 1 s (`src/jemalloc_options.cc`). Six loads of 4 KiB to 1 MiB in a row then peaked at 1,937 MiB.
A load that fills most of a journal within about a second of its flush could still overlap with the freed memory. No run was that fast.

**Failed attempt.** `lg_extent_max_active_fit:64`, which lets jemalloc split any free extent, gave 432 MiB instead of 452.

**Cost.** Memory that stays unused for 1 s takes page faults again. That was not measured. The `write` row has not run at its full rate since:
its one run, before this fix and on a loaded machine, reached 19,000 writes/s and 11% of the budget.

**Test.** `test_large_writes_after_small_ones_stay_within_the_node_budget` in `tests/cluster/test_memory_limits.py`, with a journal of 1 GiB and
a bound of 1,152 MiB. It measured 1,236 to 1,314 MiB without the fix, and about 962 MiB with it.
