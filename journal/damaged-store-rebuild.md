# Rebuilding a store that cannot be opened

## Problem

A store can have an intact superblock and still fail to open, for example when every checkpoint copy
is damaged. It cannot say which replicas it held, so it cannot mark them suspect. In a three-node
cluster with one disk per node there is no other disk for the replacement replicas, so the cluster
stays at two copies until this disk is usable again.

## Options

These were compared by reasoning about failure cases. Nothing here depends on speed.

| Option | Result |
|---|---|
| Wait for an operator's `node format --force` | Safe, but the cluster does not return to three replicas by itself. |
| Format at once | A software bug or a shared power event that makes all three stores unopenable would erase every copy of every volume, where a corrected program might still have read them. |
| The controller orders the format | It needs a command path to a store that has no server running, and the same check as the next option. |
| The node formats once each of the store's volumes has a quorum of intact replicas elsewhere | Chosen. |

## Why the check is enough

Every acknowledged write is on a quorum, and any two quorums intersect. A quorum without this store,
whose replicas answer and are neither resyncing nor suspect, therefore holds every acknowledged
write. Two damaged stores of one volume cannot both pass, because neither answers.

Three details close the remaining holes:

- An empty volume list proves nothing if etcd has lost its data. The node also requires etcd to have
  published progress for this store id.
- The device is unlocked while the node waits. The forced format applies only if the device still
  carries the damaged store's id.
- A disk with no readable superblock is indistinguishable from foreign data, so it is never erased
  automatically.

The new store has a new id, so the controller treats it like a replaced disk.

## Every case of a disk at a node, in release 0.4

| The disk | Action |
|---|---|
| is blank, or a missing file with a configured `size` | It is formatted as a new, empty store. On a full file system, it is reported as failed until there is space. |
| holds a store of this cluster | It is compared with the progress last published in etcd, and served. If it is an old copy, its replicas are suspect and are replaced. |
| holds a store that another node holds | It is refused and left unchanged. |
| holds a store of this cluster, and fails to read a block that recovery needs | It is reported as failed and left unchanged, and the node keeps trying to open it. The block counts as damaged after 20 s if every volume on it has a quorum elsewhere, and otherwise after 2 minutes. |
| holds a store of this cluster whose own metadata is too damaged to open | It is reported as failed. The node keeps trying to open it. It is formatted once every volume with a replica on it has a quorum of current, undamaged replicas elsewhere, at most one other store is silent, and etcd has a current record of every replica on the rest. |
| holds foreign data, also written over a former store, another cluster's store or a newer format, or has lost every superblock copy | It is reported as failed and left unchanged. Only `node format PATH --force` erases it. |
| leaves a request unanswered, or fails every read, for 15 s | Its store counts as unreachable until the fault ends, and its replicas are replaced like those of a node that is down. If it still completes writes, a replica whose vote a volume needs counts toward that quorum, but not as a copy. |
| is slow to open | The other stores start without it after 10 s, and it counts as unreachable. If its id is not yet read or admitted, they wait 60 s, and it counts as failed. It serves when it has opened. |
| has I/O errors at the node's start | It is reported as failed, and the node keeps trying to format or open it. |
| fails a write or a sync later | Its store stops and is reported as failed until the node restarts. |

The node's other stores keep serving. A node exits with code 1 at its start if every disk is
refused or has a path that cannot be opened; if another process
has one of its disks or addresses; or if another running node has its name.
