# Reads of clones block the repair of their parent

Status: open

Found by a model that tested the system at its limits.

**Trigger.** One ordinary fault (a lost node) while clones have more than about 1,000 reads of one parent outstanding, as in a boot storm or
a scan of every VM, on disks slower than that load.

**Symptom.** Four nodes, whose disks serve 10,000 reads/s. 128 clones of a parent of 2 GiB read at depth 32. A node of the parent is killed
and drained. Expected: the parent has three current replicas after 15 s, as in the script's control at depth 4 on the same disks. Observed:
the new replica needs 20 s to get the block list, and has copied 15 MiB of 2 GiB after 70 s. The clones' blocks stay on two copies for as
long as the load lasts.

**Cause.** `PeerService::Serve` (`src/replica/peer_service.h`) has one limit of 512 requests for clone reads, which wait in it for their
turn, and for replay, resync and repair. It refuses the rest. One refused request ends the whole attempt (`src/replica/block_copy.cc`), and
the next attempt needs an unbroken series of accepted requests to list the blocks again.

**Related.** The parent's replay, block repair, snapshot import, rollback and `volume verify` pass through the same check (by reading). See
also [clone_reads_starve](clone_reads_starve.md).

**Attempts.** None. An untried fix: count clone reads separately from the peers' requests, and retry a refused batch without ending the
attempt.

**Test.** `tests/reproductions/limits/clone_reads_block_parent_repair.py` is expected to fail. It uses a smaller parent, slower disks and no
clone cache.
