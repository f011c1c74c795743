# A varying commit latency limits a deep queue's write rate

Status: open

Found by a model that tested the writer under deep queues. Release 0.4 does not have it.

**Trigger.** A volume has more than 32 blocks outstanding, and the latency of its quorum alternates by several milliseconds, more than once in 0.8 s.

**Symptom.** All replies take 5 ms for 0.1 s, and then 25 ms for 0.2 s. A client writes 4 KiB blocks at depth 256. In three runs it reached 2,300 to 3,800 writes/s,
against 6,700 to 8,500 at a constant 25 ms. Release 0.4 reached 9,800 against 8,000 in one run.

**Cause.** [`CommitWindow`](../database-logs.md) lowers its base latency with every faster round, and raises it only after 0.8 s of consecutive rounds at the smallest window.
Each fast period restarts that time. So the window treats the slow periods as a queue, and shrinks to 32 blocks in each.

**Attempts.** None. An untried fix: add up the time at the smallest window across fast periods, and keep a measured base for some seconds. That may raise the logs' p99,
so it needs the rows `tail-databases*`.

**Test.** `tests/reproductions/history/varying_latency_limits_write_rate.py` is expected to fail.
