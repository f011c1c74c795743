# Clones and rollback

## Problem

Twenty VMs from one image of 76 MiB took 6.3 GiB and twenty imports, and a restore was an export and an import. Volumes that are no clones must not
pay for either feature.

Only the chosen options were built. The costs of the others are estimates.

## A hole has two meanings

In a clone, a block without data is either inherited or discarded.

| Option | Cost | |
|---|---|---|
| A bitmap of discarded blocks in each replica | A third state of a block in the flusher, the checkpoint, resync, repair, the hole audit, `volume verify`, the snapshots' deltas and their import. A confusion in any of them exposes the parent's data | Rejected |
| That bitmap in hidden blocks of the volume | The stores stay as they are. But a resize must grow past the hidden blocks, so every reader and every block number in a report needs a translation, also after a flatten. A list of changed blocks needs the difference of two bitmaps | Rejected. It is the next step if discards prove too costly |
| A hole is always inherited. A discard writes zeros where an ancestor has data | A discard of inherited data costs what a write does. `mkfs` on a clone of a full image writes the whole volume | Chosen |

So a store does not know of clones, and a clone survives crashes, resyncs, repairs and moves by the code that every volume uses. The list of a snapshot's changed
blocks stays exact. An inherited block that has become no hole stays so, which makes a flatten checkable in one pass.

The request path of another volume has one more test of a flag for a read, and one of a pointer for a write.

## Reading the parent

The gateway asks the clone first and the parent for the holes. A map of the clone's blocks in the gateway would save the first round trip, but a read needs that anyway to confirm its epoch.

The clone's layout has the members that its ancestors had at the cloning. So a thousand clones attach without a lookup, and read while etcd is down. Nothing updates that list: after a failure
the gateway looks the ancestor up.

| Admitting a confined gateway to the parent | |
|---|---|
| Its grant in the parent's layout | A layout has room for 32, and a grant admits to the whole volume |
| The clone's signed layout as a proof | It stays valid after the grant has ended |
| A ticket from the clone's replicas, for one gateway, one snapshot and 60 s | Chosen. Only availability and the length of that minute depend on clocks |

## Keeping the parent

A list of clones in the parent's layout would need a change of that layout for each clone, and has no room for a thousand. The parent records only *that* a snapshot
has had a clone, once. Its deletion then searches the catalog, and asks the stores for replicas that a restore of etcd has left without a record.
`src/controller/clone_admin.h` has the protocol for the race with a creation, which takes no lock and leaves nothing to clean up.

## Flatten

Only the writer can order a copy against the guest's writes. It reads the clone's holes, and appends the copies in the callback of that read, without the blocks
that were written since the read began. Three cases needed more:

- A copy must not commit a new version, or it would outdate a migrating guest. It is numbered like a snapshot's marker.
- A client's session stops when another client has come in between, but a maintenance writer attaches again and resends. It now stops if it has a copy in flight.
- After the flatten a discard makes a hole again. A reader without an epoch could fill that hole from the parent, so the end of a flatten starts a new epoch, and that
  reader samples a quorum again before it inherits.

The command does not trust the gateway. It reads the hashes of the inherited blocks at a replica, because a list of allocated blocks is only a superset.

A flatten is refused while the clone has snapshots. Copying into them would need an edit of each replica's deltas.

## Rollback

| Option | |
|---|---|
| A log entry that each store executes | Its flusher would copy gigabytes within one entry, and a resync would have to reproduce that |
| A client that writes the changed blocks back, and a field of the layout that keeps other clients out meanwhile | Chosen. Newer snapshots preserve the overwritten blocks as for any write. The volume is unavailable from an interruption until a controller has finished |

The command attaches before it sets the field, so a VM that wins the race keeps its disk.

## Checks

`walbd_sim --clones` gives each clone, and each volume that is rolled back, the content of its snapshot, so every read checks P9. Each bug of `tests/mutations/clones/` was enabled alone.

| Deliberate bug | Of 60 seeds | Scenarios that fail |
|---|--:|---|
| `discard-makes-hole` | 16 | Seven |
| `zero-patch-makes-hole` | 6 | Two of `CloneTest` |
| `standby-ignores-parent` | 3 | None |
| `flatten-overwrites-write` | 1 | The command that resumes after a client |
| `flatten-ends-early` | 2 | The same |
| `flatten-resends-copies` | 0 | The same |
| `parent-revision-stays` | 0 | The concurrent cloning and deletion |
| `rollback-admits-clients` | 2 | The command that is killed at any time |
| `rollback-writes-zeros-to-clone` | 3 | The rollback of a clone |
| `rollback-keeps-version` | 0 | The saved guest |

## Many clones of one parent

[The figures](measurements/development-builds.md#clones) come from a machine with a load average of 60 to 150 from other work, on 10 cores at top priority, with one run each.

The first run of `clone-readers` gave the quiet volume a p99 of 3,624 ms, against 5.4 ms alone, and the clones got 17,175 of their 20,000 reads/s. Two causes were suspected, and were
changed together, so their shares are unknown:

- A snapshot's read went to the next member after a fixed 50 ms, which triples an overload and so sustains it. The delay is now at least three times the recent mean.
- A replica ran up to 512 such reads at once, in the loop that serves its store's other volumes. It now runs eight small ones, or one large one.

The p99 was then 26 ms against 2.9 ms, with all reads served. That still misses twice the control. The row has only three nodes, so they also serve the clones' own replicas. Whether
the parent's reads or the machine cause the rest is not known.

The fleet load on fresh clones reached 51% of the closed loop on full volumes. A part of that is the first write to each page of tmpfs, which any new volume pays. Against new volumes that are no clones,
whose reads are holes, three alternating runs of 2 s with 30% reads gave 93%, 69% and 74%.

## Details as of release 0.4

### What a clone is

A clone has its own three replicas, which are placed, repaired, moved and resized like any volume's. It has the parent's device class, and takes the
options of `volume create`. It may have snapshots and clones, up to four *ancestors* deep.

| Request | Effect |
|---|---|
| A write | Goes only to the clone's replicas. A write of part of a block first reads that block |
| A read of a block that the clone has not written | The gateway reads it from one replica of the parent, which is a second round trip. It keeps such blocks for all clones in a cache of `clone_cache_size` |
| A discard | The blocks read as zeros. **Where an ancestor has data, the gateway writes zeros**, which takes the time and the space of a write. So trim an image before its snapshot |

A clone reserves its full size. Like any thin volume it allocates whole extents on a raw device.

| | |
|---|---|
| The parent's snapshot and volume | They cannot be deleted, even with `--force`. The error names the clones. The volume cannot be renamed until that snapshot is deleted |
| Health | A clone is `unavailable` while an ancestor has no replica that can serve reads. Its reads of inherited blocks wait meanwhile. `node safe-to-stop` lists it with an ancestor that would lose its quorum |
| etcd | A gateway needs it for an ancestor only when none of the replicas that it knows answers. `catalog rebuild` restores the dependence |
| A confined gateway | Its grant of a clone lets it read the ancestors' snapshots, and nothing else of those volumes. That ends within 60 s after every replica of the clone that it reaches has learned of the grant's end. The nodes' clocks must differ by less than 30 s |
| `volume verify` | Compares only the clone's own blocks |

### Rollback

```sh
walbd volume rollback db0 --snapshot monday
```

It writes back the blocks that have changed since the snapshot, so its time follows their number. All snapshots remain, also newer ones, and so does the volume's size.
The changes since the last snapshot are lost: take one first to keep them. On a terminal the command asks for confirmation.

| Event | Effect |
|---|---|
| The volume is attached, read-only or being handed over | The command is refused |
| A guest was saved before the rollback | Its restore is refused as outdated |
| The command or any node fails | No client sees a partial rollback. The volume is `unavailable` until a controller has finished it, which starts after 10 s, or until the command is run again |
| It cannot finish, because the snapshot is lost or damaged on all replicas | Roll back to another snapshot. Or `volume rollback NAME --abandon` admits clients to the mixed content |
| `volume force-recover` from a replica that was behind | The volume may have a part of the rollback. Run the command again |

The [journal](clones.md) has the design.
