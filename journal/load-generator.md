# The load generator

A benchmark run counts only if every read is checked, and the targets reach 1,000,000 reads/s.

## Its own NBD client

fio's `nbd` engine drives 55,000 to 100,000 requests/s per job, so the read target would take more
than ten client cores. It has no open loop that counts from the intended send time. `walbd bench`
writes a batch of requests with one `send` and parses a batch of replies from one `recv`. Against a
minimal batching in-memory server (8 connections at depth 64, 16 MiB each, a busy machine), four
threads drove 1,730,000 verified reads/s or 2,310,000 writes/s. `bench/run write-fio` confirms the
headline with fio, so that the figure does not rest on our own client.

## Checking reads under concurrent writes

| Option | Verdict |
|---|---|
| A checksum inside each block | It accepts a stale block, which is the failure that a replicated journal is most likely to have. |
| Never send overlapping requests | It makes the expected value unique, but removes the hot-block and Zipf contention that the benchmark is meant to apply. |
| Track the set of versions that each block may hold | Chosen. A settled block takes 8 bytes, and only blocks with requests in flight or an undecided order take more. |

The tracker does not treat a write as complete when a read has returned it. That would be stricter,
but a client resends unacknowledged writes after a reconnect, so such a write may take effect twice.

## Ten journal wraps in under a minute

Ten wraps of a 2 GiB journal are 5.2 million writes: 35 s at 150,000 writes/s, and 200 s at the
disk's target. The suite reaches them with the sequential prefill, then warms up with the row's own
load. Most rows also shrink the journal and the volumes by the same factor. Shrinking the journal
alone would change how much the flusher can merge, which decides the rate on a disk.

## Making the flusher fall behind

The first `overload` row ran random writes on ext4 with default settings, and the journal never
passed 6% full: on a shared device, 128 block-region writes in flight slow the journal's own writes
instead. With `flusher_count = 1` it reached 71%. The row now sets that, and does not count unless
the journal fills.

The first `restart` row skipped the prefill. Random first writes left the sparse store files so
fragmented that deleting them, on an ext4 mounted with `discard`, took over seven minutes.
