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
