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

A discard of a whole extent moves that extent to the delta, if three quarters of it are needed and no unflushed write refers to it. The other blocks of a large discard
are [copied before its admission](bugs/trim_after_snapshot_halts_shard.md).

## The index

| Option | Deleting the oldest snapshot | Memory for a preserved block | |
|---|---|---|---|
| One LSM tree for each replica, keyed by block and snapshot | Rewrites the index and repacks extents | A checksum of 4 bytes, and caches | Rejected: it needs a memtable in the checkpoint, runs and their merges, and equal keys on all replicas |
| A page of 1,016 slots for each extent and snapshot | Frees extents | Paged | Rejected: 100,000 random writes to 100 GiB take 1.25 times their bytes |
| A log for each delta, loaded into a B-tree | Frees extents | 16 bytes, four times the node's budget | Rejected |
| A log for each delta. Memory has only the page of each block's entry | Frees extents | 4 bytes, and up to 2 for the bitmap | Chosen |

An entry has the block's hash, so snapshot extents use no checksum pages and move between shards with the checkpoint record. The
price is one more read for each index page of a snapshot read, and at least two extents for each delta that has data. After a
restart the last delta's index, 1/256 of its data, is loaded [outside the flush rounds](bugs/snapshot_index_load_halts_shard.md).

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

The layout lists the snapshots, and requests one marker at a time. Any writer appends it, and sends the layout ahead of it, so a
replica can refuse a marker that no layout requests. The request ends before the command returns. Otherwise a marker that a forced recovery
has lost would be appended again over later content.

| Deletion by | |
|---|---|
| A log entry | It would wait behind the writes that wait for space |
| A message and a tombstone in etcd | The controller would have to reconcile lagging replicas, which get the marker after the deletion |
| Absence from a layout whose last request is at least as new as the marker | Chosen. Layouts already reach every replica and survive the loss of etcd. A conflict of layouts takes the union, and a creation first adopts the snapshots that only the replicas know |

In release 0.4.0, a resync overwrote blocks without preserving them, which [has changed](snapshot-resync.md). Afterwards it drops the deltas since its base, starts a delta without a snapshot, and
imports for each incomplete snapshot the blocks that the source lists as changed. That uses the two requests that a backup needs, and the
replicas' deltas need not correspond.

The first design let the replica vote before the import. Then promotion, garbage collection, `safe-to-stop` and forced recovery would all
have to count the copies of each snapshot. **The resync now ends after the import**, and the controller only counts a replica with a damaged snapshot as not intact. The cost is a
longer wait for a volume whose quorum needs that resync. If the peers that answer have no complete copy either, a voter goes on without it.

A block repair waits until the log is stable up to the peer's commit seq, so that it cannot put a later version beneath a marker.

The simulator's seed 780 with read errors lost a snapshot's block on every replica: the first version stored a block as damaged after
one failed read. The flusher now repeats the read 12 times, and for as long as the device fails every read.

## Creation

| Question | Option | |
|---|---|---|
| Where are the names? | In etcd alone | The first version. `catalog rebuild` lost the names and sizes |
| | In the marker and the delta | Rejected: every checkpoint of a delta repeats its header |
| | In the layout | Chosen. A journal record is limited to 32 KiB, so the snapshots get 14 KiB, and long names lower their number |
| When does the command return? | After the flush of the marker | The first version. It waited for the flusher's backlog |
| | After its commit | Chosen. A replica lists committed markers, and flushes one when its snapshot is read |
| How do several volumes share an instant? | Writers hold writes until the command releases them | Rejected: a command that dies blocks the guests, and a timeout alone makes the result depend on a clock |
| | Writers hold writes for 4 ms, and the command then checks that every log still ends at its marker | Chosen. A failed check repeats the attempt with three times the hold. The etcd commits precede the hold |

A command that was killed between the confirmations of two volumes left a group that no repetition could finish, and `--if-not-exists` took snapshots of different instants
for a group. A snapshot's id is now its attempt's random id, combined with the volume's. One confirmed snapshot thus identifies the others of its instant, with no new field.

With two volumes under 1,000 writes/s each, five of five creations succeeded at the first attempt.

## Backup

A difference file names its base by a *content id*, which an imported snapshot inherits, so chains and a copy back work across clusters.

| Question | Option | |
|---|---|---|
| Was the base written since? | Refuse if the replica lists any change | Rejected: a rollback and an undone import list changes too |
| | Compare the listed blocks with the snapshot | Chosen. Its time follows the changes |
| Is a volume from a raw image the base? | Trust the snapshot's name | Rejected: a wrong base gives a corrupt restore without an error |
| | Put the hashes of the replaced blocks in the file | Rejected: they say nothing of the other blocks |
| | A digest of the whole base | Chosen. The raw export computes it and records it in the layout, so an incremental export reads nothing more. The first import reads the volume once |
| What does an interrupted import leave? | A flag that gateways check, and a repair by the next import | Designed, and dropped when rollbacks arrived |
| | A [rollback](clones.md) to the base, recorded before the first write | Chosen. It keeps clients out, and a controller finishes it. The layout that confirms the new snapshot makes that its target |

The store lists a snapshot's allocated blocks from its indexes. The union of the volume's allocated blocks and the snapshot's changes needs no index read, but reports
data for every hole that was written later.

## Checks

| Check | Covers |
|---|---|
| `CrashTest.P9*` | A model of each snapshot under power cuts, full stores, resets, imports, merges and moves between shards |
| `SnapshotTest` of the store | A power cut at every operation, space, 256 snapshots, damage |
| `SnapshotCreationTest` | One instant for a chain of writes through two gateways, a command killed at any time, the longest names |
| `test_snapshot_exports.py`, `test_incremental_backup.py`, `test_backup_recipes.py` | Exact bitmaps through `nbdinfo`, wrong bases, damaged files, killed imports, and the manual's recipes on PostgreSQL |
| `walbd_sim --snapshots`, and the scenarios of `snapshot_test.cc` | P9 from the clients' side, on every member, under all faults |

Each patch in `tests/mutations/snapshots/` was applied alone. The random runs missed two of the four, which only other tests catch.

| Deliberate bug | Of 100 seeds with `--snapshots` | Other tests that fail |
|---|--:|---|
| `skip-version-before-marker` | 40 | `CrashTest.P9*` |
| `overwrite-before-checkpoint` | 0 | `CrashTest.P9*`, and the power cut at every operation |
| `repair-from-later-write` | 0 | The scenario of a lagging replica's repair |
| `resync-without-import` | 53 | Three scenarios |

## Measurements

The rows `snapshot-*` of [`bench/run`](../docs/benchmarking.md) with `--quick`, on tmpfs. Everything ran on 10 cores of a 32-core machine whose load average
from other work was 80 to 150, so the latencies are mostly that of the scheduler. `snapshot-hosts` had volumes of 12 MiB, journals of 128 MiB and `--rate 8000`.

| | Target | Runs |
|---|--:|---|
| Fleet load after a snapshot of every volume, over the control's rate | 0.7 | 0.61, 0.59, 0.66. Two earlier runs with a slower control gave 0.73 and 0.65 |
| Its p99 at 70% of the control's fixed rate, over the control's | 1 | 1.09, 0.84, 1.29 |
| Space of 100,000 random writes, over their bytes | 1.2 | 1.02 |
| Reads with 256 snapshots, over the rate with none | 0.95 | 1.02, 0.97 |
| `snapshot create` of 100 GiB with every extent allocated, slowest of five, ms | 100 | 103, of which about 20 start the process |
| The slowest request meanwhile, ms | 5 | 8.2, and 7.9 in the control |
| `snapshot delete` of 530 MiB, half of which is merged, ms | 100 | 89, 77 |
| p99 meanwhile, over the control's | 2 | 1.27, 2.79 |
| Incremental export of 100,000 blocks from 2 GiB, and from 100 GiB, s | Equal | 2.16 and 2.20 |

A profile of one node during the first overwrites shows no single cause: 14% of its time is in page faults, mostly for new pages of tmpfs, 8% in
`SnapshotPreserver`, and 8% in `pread`, which includes the clients' reads. Nothing was changed for it.

The cost for a volume without snapshots, whose target is 3% of the instructions, cannot be counted: the machine has no instruction counter. In a `perf` profile of the nodes and the gateway
under random writes, 0.01% of the samples were in functions of snapshots or clones. Their inlined pointer tests do not show there.

With `--quick`, `snapshot-reads` creates only eight snapshots, so its figures above may be for eight. With 256 it gave 0.92 on ten loaded cores, and 0.77 on an idle VM. A separate run by hand gave 1.13, and its profiles before
and after the snapshots had 0% and 0.09% in those functions. The cause of the two lower ratios is not known.

## What remains

- The rate after a snapshot misses its target, and the latency rows need an idle machine.
- An incremental export reads the discarded blocks too, 256 in a request, although they have no payload.

## Details as of release 0.4

### What a snapshot holds

It holds every write that was acknowledged before `snapshot create` began, none that was submitted after the
command returned, and in between a state that a power cut could have left. Data that is still in the guest's
cache is not in it, so a database recovers from a snapshot as it does after a crash.

Up to 64 volumes share one instant. Their writes wait for at most 4 ms. If the volumes do not all reach that instant in that time, the command
tries again with three times the wait, up to 2 s.

A snapshot never changes. Each replica has a copy. A resync, a replacement and a move copy the snapshots before they end, the
scrub reads them, `volume verify` compares them, and a damaged block is repaired from a peer. A replica with a damaged snapshot makes its volume `degraded`.

| Event | Effect |
|---|---|
| `snapshot create` fails or is interrupted | The snapshot is deleted. If that fails too, `snapshot list` shows it as not yet created. Repeat the command, or delete the snapshot |
| `volume force-recover` | A snapshot that the survivor lacks is listed with 0 copies. Delete it |
| `catalog rebuild` | The snapshots remain, with their names |
| `volume delete` | Its snapshots are deleted too |

### Space and speed

The first change of a block after a snapshot makes each store copy the old 4 KiB, in the background. A discard of a whole extent
copies nothing. Reads of the volume are not affected.

| | |
|---|---|
| Space of a snapshot | The blocks that changed before the next snapshot, and 16 bytes for each, both rounded up to extents of 3.97 MiB. `snapshot list` shows it as `ALLOCATED`, and `status` and `volume info` show the sum |
| Reservation | The newest snapshot reserves the bytes that the volume had allocated. `snapshot create` fails if a store cannot reserve them within its `overcommit_ratio` |
| A full store | Writes that need a copy wait. No snapshot is dropped |
| Deletion | It needs no free space. The space of the oldest snapshot returns at once. For another, the store first moves the blocks that the older one needs, at up to 200 MB/s |
| Node memory | About 4 to 6 bytes for each preserved block |

### What an import checks

| Case | Result |
|---|---|
| The volume has no copy of the base | Refused |
| The volume was written since the base | Refused. `volume rollback` discards those writes |
| The volume is attached, read-only, a clone, or larger than the snapshot | Refused. A smaller volume grows |
| The volume was imported from a raw image | Accepted if `volume export` wrote that image from the base, before it wrote the difference. The import reads the volume once to check that, and creates the base snapshot |
| The file is damaged or truncated, or the command is interrupted | The volume returns to the base's content, and keeps a larger size. After `kill -9`, the next import or a controller does that, after 10 s |

During an import the volume admits no client, and its snapshots no new one.
