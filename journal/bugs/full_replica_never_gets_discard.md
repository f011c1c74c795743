# A full replica never gets the discard that would free it

Status: open

Found by a model that tested clients' histories under faults.

**Trigger.** Plain use of overcommitted stores of unequal size or fill, which is the usual way in which one becomes full. The hang needs one
more ordinary fault.

**Symptom.** node2 has room for 45 extents, and its peers for more. A client writes 60 extents, which two replicas acknowledge. It discards
all but one, and keeps writing that one until the journals have wrapped. Later node0 stops. Expected: node2's store is freed, and its
replica becomes current. Observed: node2 stays full with 178 MiB, beside peers with 4 MiB. `status` says that it is "replaying the entries
that they missed". With node0 stopped, every write of the nearly empty volume waits. In a random run, one such replica also kept two other
volumes' replicas on that store behind for over 80 s.

**Cause.** `SpaceGate` numbers a write once a quorum has its extents (`src/writer/space_gate.cc`), so the third replica queues it, and the
discard behind it. `Replayer::Replay` waits while that queue is long (`src/replica/replayer.cc`), and `StartResync` refuses unless it is
empty. A resync would discard the source's holes first.

**Related.** (by reading): `CheckLagGrowth` runs only after progress, so this replica records no overrun. A reconnect empties the queue, but
the replay blocks again while a peer's journal still has the entry.

**Attempts.** None. An untried fix: if the head of the queue has waited for an extent and the commit seq is beyond it, drop the queue and
resync from the peer's commit position.

**Test.** `tests/reproductions/history/full_replica_never_gets_discard.py` is expected to fail.
