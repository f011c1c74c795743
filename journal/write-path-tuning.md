# Tuning the write path

All figures come from short exploratory runs (2 to 3 s, one or two runs a variant) on a quiet 32-core
VM, with three nodes on one machine. They vary by about 12%, so a smaller difference means nothing.
[docs/performance.md](measurements/development-builds.md) has the figures that count. The variants are
environment switches in commit 8f77968.

## Wrong guesses

- **"The first profile shows a slow store."** The headline row gave 41,000 to 86,000 writes/s, and
  `copy_folio_from_iter_atomic` dominated. The VM's memory had never been touched, so the host was
  faulting it in. With the memory touched first, the same build gave 157,000.
- **"Huge pages will remove the dirty map's cache misses."** 152,000 and 165,000 against 154,000 and
  174,000 in one sweep, and 186,000 against 162,000 in another. Not adopted.
- **"Smaller flush rounds will raise the 4 KiB rate."** Rounds of 128 KiB, 512 KiB and 2 MiB gave
  176,000, 162,000 and 157,000, against 157,000 and 159,000 before. They help only large writes.

## What each change gained

| Change | Row | Before | After |
|---|---|--:|--:|
| Rounds of 1 MiB instead of 16 MiB (with huge pages) | 1 MiB sequential, MiB/s | 685 | 899 |
| Prompt rounds where a checkpoint is cheap, flush work that scales with the appends, and no copy of large payloads, together | 1 MiB sequential, MiB/s | 685 | 1,039 |
| The same | 4 KiB writes/s per core | 28,000 | 33,000 |
| 32 block-region writes in flight instead of 128 | ext4 writes/s (p99), two sweeps | 30,700 (30 ms), 23,000 (54 ms) | 41,200 (11 ms), 29,600 (17 ms) |
| Receive 256 KiB per stream and iteration instead of 2 MiB | quiet volume's p99 over its p99 alone, two sweeps | 1.7, 2.6 | 2.6, 2.0 |

The last row is within the noise. It is kept because it bounds an iteration, and costs nothing
measurable. Fewer flushers leave the device's queue to the journal, and the backlog that they allow
absorbs overwrites: device bytes per replica byte fell to 1.7 to 1.8. That second effect needs volumes
not much larger than the journal.

## Trade-offs

| Choice | Kept | Other | Row |
|---|--:|--:|---|
| Flush from memory, or read the journal back | 177,000; 23,000 | 138,000; 19,800 | tmpfs with one gateway thread; ext4 |
| Sorted and merged flush, or journal order | 159,000 and 168,000; 30,700 | 142,000 and 162,000; 30,500 and 25,300 | tmpfs; ext4 |
| Poll for 200 µs, or never | 49 µs; 874,000 at 60,000 a core | 158 µs; 672,000 at 81,000 a core | depth 1; reads |
| Poll for 200 µs, or 60 µs | 53 µs; 874,000 at 60,000 a core | 49 µs; 811,000 at 71,000 a core | depth 1; reads |
| Poll for 200 µs, or 500 µs | 424 µs | 406 µs, on 3.9 cores | ext4 at depth 1 |
| 4 journal writes in flight, or 1 or 2 | 30,700 | 31,200; 31,900 and 30,000 | ext4 |
| One store a node, or four | 162,000 at 33,000 a core | 595,000 at 30,000 a core | tmpfs |

- The read-back variant here only adds the read and its checksums. [flush-order.md](flush-order.md)
  measures one that also drops the payloads.
- Sorting gains little when volumes are large and writes random. It stays because it is also how a
  round drops superseded versions and joins sequential writes.
- 60 µs of polling is cheaper, but leaves no margin: a client that sleeps between requests adds a
  40 µs wake-up to a 45 µs round trip, and all four threads would then sleep. That was not measured.
- [device-io.md](device-io.md) compares synchronous writes with a write plus a sync.
- [who-orders-the-log.md](who-orders-the-log.md) compares a gateway on a storage node with one on the
  client's host.

## Gateway threads decide the rate per core

| Gateway threads, 8 volumes at depth 32 | Writes/s | Per core | Gateway cores |
|--:|--:|--:|--:|
| 4 (the default on 32 cores) | 159,000 and 168,000 | 28,000 and 29,000 | 2.8 |
| 2 | 171,000 and 154,000 | 35,000 and 32,000 | 1.8 |
| 1 | 189,000 and 175,000 | 47,000 and 44,000 | 1.0 |

One thread can feed three saturated stores. Four each run out of work between the stores' replies,
and pay for that by polling or by wake-ups of about 30 µs: with polling off they still used 1.8
cores. But reads and shallow connections saturate four threads (842,000 reads/s, and 1,379,000 with
eight), so no fixed count suits both. [gateway-threads.md](gateway-threads.md) has the outcome.

In a store, the kernel now takes two thirds of the time, mostly for its two copies into tmpfs and
the page lookups for them. No function of walbd is above 1.1%.

## What is left

On one gateway thread, 84% of the time is in `sendmsg` and `recv`. In a store, two thirds are in the
kernel, and no function of walbd is above 3%. The kernel copies a write 13 times.
[copy-limit.md](copy-limit.md) has the attempts to make those copies cheaper.
