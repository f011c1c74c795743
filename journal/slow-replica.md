# What to do about a slow third replica

**Problem.** Acknowledging after two of three lets the slowest replica of a saturated cluster drift
until it needs a resync, so a busy cluster would quietly run on two copies. Waiting for it without
limit turns one bad disk into a slow volume. The writer must tell "slightly slower" from "far slower".

Options considered on paper, in order:

1. **Bound the delay added to each write.** A closed-loop client then runs at the slow replica's rate
   whenever that is above depth / bound. A replica ten times slower would still set the pace.
2. **Measure how long the quorum sits idle while the writer waits.** With 200 volumes at depth 1 and a
   replica only 10% slower, the whole queue forms at that replica, and each volume's quorum is idle
   nine tenths of the time. It would drop a healthy replica.
3. **Compare with the volume's earlier peak rate.** On a real disk every store bursts until its journal
   fills, and then settles at a fraction of that rate. It would drop a healthy replica too.
4. **Ask the peers how busy they are.** From the writer's side a closed loop shows only the slowest
   rate, so the missing fact has to come from the stores. Each reply carries the busy share of the
   store's thread or flusher.

The fourth is built (`src/writer/lag_limiter.h`). All members process the same writes, so peers that
are under 40% busy while the writer waits have well over twice the laggard's capacity. The threshold
is below 50% because a member that catches up runs at twice the write rate.

Back-pressure is by credit, one new entry for two acknowledged, not a stop until the lag is gone. A
member that rejoins with 16 MiB of lag on each of eight volumes would otherwise hold every write for
about 200 ms.

## What the first version got wrong

With 1 MiB sequential writes and no fault, a replica fell out of the writer's window in both of two
runs. Credit was counted in entries and also earned while the member did not lag, so it had a stock
of 256 entries, which is 64 MiB of large entries against a window of 16 MiB. It is now earned only
while lagging. And a store with 32 MiB queued answers each volume about every 50 ms, which a fixed
40 ms took for silence. Adding twice the member's own latency failed the flapping-link scenario: each outage counted as
latency, and a dead link then held writes for over 100 ms. The timeout now includes twice the
quorum's commit latency, which one member cannot inflate.
