# Deep queues take a node past its memory budget

Status: open

Found by the models that built and checked walbd, and recorded in its manual or journal.

**Symptom.** Deep write queues at full speed can take a node 2% past its memory budget. The benchmark's
`write` row peaked at 2.3 GiB with a journal of 2 GiB.

**Cause.** Not established. It came with the [store's threads](device-threads.md), and the flusher seems to
fall behind. Unflushed data alone is within the budget of 2,304 MiB: with the flusher stopped by a full file system and
a full journal of 2 GiB, a node peaked at 1,826 MiB with writes of 4 KiB, and at 1,822 MiB with 128 KiB. Its memory then took about
10 s to return, although the journal was flushed within 3 s. So the suspect is freed memory that jemalloc keeps in one thread's
arena while another thread allocates. A second load right after the flush gave 2,104 MiB with only 764 MiB unflushed, and a peak of 2,158 MiB.

**Fix.** None is confirmed. All threads [now share one arena](bug-gateway_threads_keep_freed_memory.md), which removes the suspect,
but the benchmark row has not run since. One earlier run with jemalloc's `dirty_decay_ms:1000` peaked at 1,745 MiB, but its load was too slow to prove anything.

**Test.** No test shows it. It appeared in one benchmark run, at the full rate of a dedicated 32-core machine.
The runs above stayed below the budget.
