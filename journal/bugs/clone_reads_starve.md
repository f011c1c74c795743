# Reads of clones starve under overload

Status: open

Found by a model that tested the system at its limits.

**Trigger.** Plain use: clones with more than about 1,500 reads of one parent outstanding, which miss the gateways' caches, on disks slower
than that load. No fault.

**Symptom.** Three nodes, whose disks serve 10,000 reads/s. 128 clones of one snapshot read at depth 32 for 30 s, without a clone cache.
Expected: each read waits its turn, as in the script's control, whose volumes read their own blocks from the same disks: longest stall 0.3
s, longest read 0.4 s. Observed: the median is 92 ms, but one volume completes no read for 18.5 s, the p99.9 is 15 s, and the longest read
takes 28.8 s, the whole run. The gateway logs `its ancestor image is unreadable: the replica has too many requests`. With the default cache,
a parent of 2 GiB and one node down, the stall was 24.7 s.

**Cause.** `PeerService::Serve` (`src/replica/peer_service.h`) refuses a request beyond 512 and keeps no order among the refused.
`SnapshotSource::RunWithRetries` (`src/writer/snapshot_source.cc`) then backs off for up to 500 ms, so each free slot goes to a client that
has just been served. The hedges after 50 ms take further slots, and are never cancelled.

**Related.** Readers of `NAME@snapshot:S` and exports use the same retry loop.

**Attempts.** None. An untried fix: give each connection a window of snapshot reads and queue the rest in the gateway, or serve the
connections in turn as `SendAnswerWithinBudget` does.

**Test.** `tests/reproductions/limits/clone_reads_starve.py` is expected to fail. It uses a smaller parent and slower disks.
