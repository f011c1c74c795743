# The replay

**Problem.** A replay fetched 1 MiB at a time, which was wrong in both directions.

- **Too slow for one volume.** It reached 88% of a saturated link, just above the paced rate, so a bulk writer's equal member needed over 60 s to rejoin.
- **Too coarse for many.** After a restart, 200 replays each made a source read 256 scattered entries in one loop iteration.

## Options

| Option | Result |
|---|---|
| Limit it by the budget's rate | Not built. A replay that is slower than the writes ends in a resync, and a quorum may need it at any moment. It would need a floor and an urgency signal. |
| Guess where the next 1 MiB starts | Not built. Entries of mixed sizes make every guess overlap or leave a gap. |
| **Request an entry count, and keep 16 small fetches in flight** | Chosen. A reply is short only if the entries have grown, and then only the gap is fetched again. |
| Twice the writer's window, because a fetch passes two queues | No effect. A link is shared by connection, and the replays of a shard have one connection to each source. |

Each side's `BackgroundScheduler` starts one batch per loop iteration, and one more for each 0.4 ms that the last iteration took. That constant is a first guess.
Each fetch goes to the peer with the longest log. The writer names its commit seq as the end, and streams only after it, so no entry is transferred twice.

## Capacity that another volume takes

With four bulk volumes on equal links, the first to rejoin was no longer paced, and took everything that the other three left. Their lag then grew.
The writer lacked one fact, that the member's *shard* is behind. `replica/starvation_monitor.h` finds that out, and each `Progress` of the shard reports it.

## Results

Each row changes one thing. The simulator's figures are single runs in virtual time.

| Case | Before | Pipelined | Also with the report |
|---|--:|--:|--:|
| Simulator, one saturating volume with 1 MiB writes: time to rejoin | over 60 s | under 15 s | |
| Simulator, four such volumes | over 16 s | over 16 s, and the lag grows | 10 s, and no lag after 16 s |
| `repair-replay --quick --rate 15000 --duration 2`, on ten cores of a loaded machine: write p99, ms | 47, 240, 59 | 39, 22 | |
| Its controls | 16, 19, 6 | 21, 12 | |
| Its time until all replicas were current, s | 2.0, 1.9, 1.6 | 1.9, 1.7 | |

Those runs alternated, and a time limit cut off the last one. [On an idle machine](measurements/development-builds.md#tails), the row still misses twice the control. It includes the node's
start and 200 handshakes, which have not been separated from the replay.
