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
