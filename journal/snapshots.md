# Snapshots

## Problem

A running VM's disk could not be backed up, because `volume export` needs the volume for itself. Users of other block stores
report three costs of snapshots: the first 4 KiB write copies 1 to 4 MiB, a deletion slows the foreground, and restores are slow.
Volumes without snapshots must not pay for the feature.

None of the rejected options below was built. Their figures are calculated.

## Where the old block goes

| Option | Cost | |
|---|---|---|
| Redirect each 4 KiB write | A map of every block on the read path, 20 GiB or more at 20 TiB, and garbage collection of live data | Rejected |
| Redirect into a new extent | 3.97 MiB for each write on a raw device | Rejected |
| Copy the old block in the flusher | One random read and one packed write for each first overwrite. Acknowledgements and reads are unchanged | Chosen |

A snapshot is a *marker* in the log. Each marker starts a *delta*, which gets the old content of the blocks that change before the next
one. `src/store/snapshot_state.h` has the invariants.

## The flusher

The first design ended each round at a marker, and added a new kind of record to the checkpoint log, because a round has advanced the
journal position by the time it knows its blocks. Two changes made both unnecessary:

- `SnapshotPreserver` runs **before the round takes its batches**, so it writes an ordinary checkpoint at the old position. The round
  overwrites nothing until that is durable. `preserved_seq` in the checkpoint makes a replay skip the work.
- A block that changed before a marker **in the same round** is taken from its entry in memory. So the journal knows nothing of markers.

The round skips a superseded version only if no unflushed marker precedes the newer one. Without snapshots the flusher tests one
pointer for each replica of a batch, and the append path two.

A discard of a whole extent moves that extent to the delta, if three quarters of it are needed and no unflushed write refers to it.

## The index

| Option | Deleting the oldest snapshot | Memory for a preserved block | |
|---|---|---|---|
| One LSM tree for each replica, keyed by block and snapshot | Rewrites the index and repacks extents | A checksum of 4 bytes, and caches | Rejected: it needs a memtable in the checkpoint, runs and their merges, and equal keys on all replicas |
| A page of 1,016 slots for each extent and snapshot | Frees extents | Paged | Rejected: 100,000 random writes to 100 GiB take 1.25 times their bytes |
| A log for each delta, loaded into a B-tree | Frees extents | 16 bytes, four times the node's budget | Rejected |
| A log for each delta. Memory has only the page of each block's entry | Frees extents | 4 bytes, and up to 2 for the bitmap | Chosen |

An entry has the block's hash, so snapshot extents use no checksum pages and move between shards with the checkpoint record. The
price is one more read for each index page of a snapshot read, and at least two extents for each delta that has data. After a
restart the flusher loads the last delta's index, 1/256 of its data, before the replica's first overwrite.

Deleting a later snapshot merges its delta into the previous one, an extent at a time. The target's entries take precedence, so no step
changes a read, and a crash needs no cursor.

## Space

Admission reserves extents for the blocks that an entry may preserve, so the flusher never waits. That had two defects:

- Recovery cannot know which blocks are preserved before it has loaded the index, so it reserves an estimate that may exceed the free extents.
  Nothing may be admitted against that surplus. A review of the code found this.
- A move between shards withheld the replica's spill reserve twice, which displaced the snapshot reserve of a full store in the crash test. A move now needs
  those extents to be spare.

A discard was first charged for every block of its mapped extents, so on a full store it could wait although it would copy nothing. It is now charged only for the blocks
that are no holes, unless the extent has an unflushed write. A refused discard loads the checksum pages that show the holes.

An import replaces the last delta, which can outdate the charges of admitted entries. On a full store the flusher then marks the snapshot
incomplete and goes on, and the replica imports it again.

## Replication

The layout lists the snapshots' ids, and requests one marker at a time. Any writer appends it, and sends the layout ahead of it, so a
replica can refuse a marker that no layout requests. The request ends before the command returns. Otherwise a marker that a forced recovery
has lost would be appended again over later content.

| Deletion by | |
|---|---|
| A log entry | It would wait behind the writes that wait for space |
| A message and a tombstone in etcd | The controller would have to reconcile lagging replicas, which get the marker after the deletion |
| Absence from a layout whose last request is at least as new as the marker | Chosen. Layouts already reach every replica and survive the loss of etcd. A conflict of layouts takes the union, and a creation first adopts the snapshots that only the replicas know |

A resync overwrites blocks without preserving them. Afterwards it drops the deltas since its base, starts a delta without a snapshot, and
imports for each incomplete snapshot the blocks that the source lists as changed. That uses the two requests that a backup needs, and the
replicas' deltas need not correspond.

The first design let the replica vote before the import. Then promotion, garbage collection, `safe-to-stop` and forced recovery would all
have to count the copies of each snapshot. **The resync now ends after the import**, and the controller only counts a replica with a damaged snapshot as not intact. The cost is a
longer wait for a volume whose quorum needs that resync. If the peers that answer have no complete copy either, a voter goes on without it.

A block repair waits until the log is stable up to the peer's commit seq, so that it cannot put a later version beneath a marker.

The simulator's seed 780 with read errors lost a snapshot's block on every replica: the first version stored a block as damaged after
one failed read. The flusher now repeats the read 12 times, and for as long as the device fails every read.

## Checks

| Check | Covers |
|---|---|
| `CrashTest.P9*` | A model of each snapshot under power cuts, full stores, resets, imports, merges and moves between shards |
| `SnapshotTest` of the store | A power cut at every operation, space, 256 snapshots, damage |
| `walbd_sim --snapshots`, and the scenarios of `snapshot_test.cc` | P9 from the clients' side, on every member, under all faults |

Each patch in `tests/mutations/snapshots/` was applied alone. The random runs missed two of the four, which only other tests catch.

| Deliberate bug | Of 100 seeds with `--snapshots` | Other tests that fail |
|---|--:|---|
| `skip-version-before-marker` | 40 | `CrashTest.P9*` |
| `overwrite-before-checkpoint` | 0 | `CrashTest.P9*`, and the power cut at every operation |
| `repair-from-later-write` | 0 | The scenario of a lagging replica's repair |
| `resync-without-import` | 53 | Three scenarios |

## Measurements

Three nodes of `walbd dev up` on tmpfs, on a 32-core machine with a load average of about 60 from other work. One volume of 2 GiB, of
which about half was written, took random 4 KiB writes at depth 64 for 2 s without and then with a new snapshot.

| Run | Writes/s without | With | Ratio | p99 without, ms | With | `snapshot create`, ms | `snapshot delete`, ms |
|--:|--:|--:|--:|--:|--:|--:|--:|
| 1 | 40,987 | 27,902 | 68% | 5.5 | 7.5 | 52 | 80 |
| 2 | 28,798 | 21,873 | 76% | 5.6 | 8.5 | 84 | 55 |
| 3 | 32,852 | 25,104 | 76% | 4.6 | 9.2 | 84 | 86 |

The target is 70% of the rate at the same p99. These runs miss the p99, and are too short and too noisy to settle the rate. The times of the commands
are those of the whole process, on an idle volume. The cost for a volume without snapshots, whose target is 3% of the instructions, was
not measured: the machine has no instruction counter.

## What remains

1. An NBD export. `ReadSnapshotFromMembers` needs no epoch, and gateways may send its request. `ListSnapshotChangesRequest` gives the
   dirty bitmap and incremental exports. Gateways may not send that yet, because its `end_seq` forces a flush round.
2. Placement and moves must add the snapshots' bytes and reservation to a volume's size.
3. `volume verify` for snapshots, their space in `status`, and a list of a snapshot's allocated blocks, so that an export skips holes.
4. Snapshots of several volumes at one instant.
5. `snapshot create` waits for the flush of the marker, and so for the flusher's backlog. The commit would suffice.
6. The names are only in etcd.
7. The targets for a 100 GiB volume, for a fleet after a snapshot of every volume, and for latency during a deletion have no benchmark rows.
