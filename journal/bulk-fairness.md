# Small requests beside bulk data

**Problem.** Beside four writers of 1 MiB at depth 16, a quiet volume's p99 went from 0.7 ms to 1.2 s on a shared connection, and to 29 ms on its own.
Each bulk volume kept 4 MiB in flight, and every queue on the way is first in, first out: the send queue, the socket, the link, the store's
receive buffer, the journal and the device. Deleting a volume on ext4 gave a neighbor 2.4 s, because extents were punched back to back under the file's lock.

## Options

| Option | Result |
|---|---|
| A fair scheduler at each queue | Not built. It needs one in the send queue, the channel and the journal, each on the path of every small write. It cannot reorder a socket buffer, a switch or a device, and those hold the most. |
| `TCP_NOTSENT_LOWAT`, or smaller socket buffers | Not built. It helps only with a scheduler above it, and not between connections. |
| The store lowers its window for bulk replicas | Not built. Only the members with quiet neighbors would slow down, and they would fall behind the others. |
| A smaller fixed window | Not built. One that suits 1 Gbit/s starves a fast path or a long round trip. |
| **A window for each bulk volume that follows its latency** | Chosen (`src/writer/bulk_window.h`). A request's latency is the sum of all those queues, whoever owns them, so one mechanism bounds them all and keeps them short enough not to need reordering. |

Small requests take one comparison in the writer and one relaxed load in the store. The window applies only while a member's store reports small requests,
so a cluster with only bulk traffic runs as before.

The window needs the latency without queues. A minimum over time would rise with the standing queue that it permits, and would collapse the window when
small writes alone raise the latency. So all bulk volumes go down to one piece at the same wall-clock time, and take that mean, as BBR's ProbeRTT does.
The first version did so every 3.2 s, and counted requests that had been split into 256 KiB before the window applied. It now counts only pieces, every 0.8 s.
That change followed a simulator failure whose real cause was the test's own queue depth, so its gain is unmeasured.

## Measurements

Single runs of `bench/run ROW --quick --duration 4` on eight cores of a machine whose other 24 were overloaded by compilers. Controls ranged from 0.7 to 16 ms,
so only large differences count. Each cell is the quiet volume's write p99 in ms, its control's, and the bulk rate in MiB/s.

| Row | Before | With the window | Also with 1 MiB in flight in the flusher |
|---|--:|--:|--:|
| `tail-bulk-write` | 21.5, 1.4, 692 | 5.7, 0.75, 489 | |
| The same, later | | 9.4, 2.5, 332 | 6.9, 2.4, 399 |
| `tail-bulk-read` | 9.4, 1.7, 2,230 | 3.8, 3.9, 1,279 | |
| `tail-bulk-write-disk` | | 28.8, 8.7, 97 | 14.9, 7.5, 108 |
| `tail-bulk-write-link`, 1 Gbit/s | 3,104, 5.0, 36.3 | 21.2, 3.0, 35.1 | |

The link is a `tbf` queue on the loopback interface, which all connections share in both directions. Three copies limit it to 38 MiB/s.

**Below one piece.** One piece for each volume was the floor, and four volumes' three copies take 6.3 ms on 1 Gbit/s. A smaller window is now a gap after each piece, and a
calibration runs at half of the window. Cells are as above, without the control. The first two rows alternated on ten cores of a loaded machine, with a first version whose increment shrank with the window.

| Row | A floor of one piece | With gaps |
|---|--:|--:|
| `tail-bulk-write-link`: p99, ms | 28.3, 34.1, 23.3 | 11.4, 11.1, 10.3 |
| Its bulk rate, MiB/s | 36.1, 34.8, 35.1 | 36.8, 36.5, 35.2 |
| The same on an idle machine, one run each, with other changes between them | 12.3, 37.5 | 9.3, 37.2 |
| `tail-bulk-write-disk`, likewise | 7.9, 186 | 5.0, 248 |
| `tail-bulk-write`, likewise | 1.43, 1,437 | 1.45, 1,332 |

In the simulator, the first version gave one volume nearly the whole link, because its base latency was the highest. A constant increment makes the shares more even, though not equal.
Eight combinations of the increment, the target and the calibration's window all gave a p99 of 4.5 to 6.3 ms, against 6.1 to 6.7 with the floor.

**Discards** pause for four times their duration while the store has small requests, unless it is short of space. In `tail-delete`, 640 MiB on ext4
took 0.75 s before and 1.65 s now. The p99 did not show in that machine's noise: 15.5 ms beside a control of 16.2 before, and 7.9 beside 10.7 now.

## What remains

- Bulk rates fall by 30 to 45% on loopback while small requests are present. Pieces of 64 KiB cost more CPU per byte, and reads are copied once more.
- Three times a quiet p99 is out of reach on a saturated link of 1 Gbit/s. One piece's three copies take 1.6 ms, and a request and its reply each wait for at least that.
  It needs a separate connection for bulk data, with a lower priority in the network.
- The first small request after 10 s without any meets the full queues.
- A quiet volume that shares only a gateway with the bulk volumes, and no store, does not activate their windows.
- The flusher's limit is in bytes, not in time.
