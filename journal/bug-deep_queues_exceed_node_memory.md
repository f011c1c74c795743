# Deep queues take a node past its memory budget

Status: open

Found by the models that built and checked walbd, and recorded in its manual or journal.

**Symptom.** Deep write queues at full speed can take a node 2% past its memory budget. The benchmark's
`write` row peaked at 2.3 GiB with a journal of 2 GiB.

**Cause.** Not established. It came with the [store's threads](device-threads.md), and the flusher seems to
fall behind.

**Fix.** No fix has been tried yet.

**Test.** No test shows it. It appeared in one benchmark run, at the full rate of a dedicated 32-core machine.
