# Noticing that etcd has gone back

## Problem

Three bugs had one cause: [a restore from before a recovery](bugs/known6a_restore_after_recovery.md),
[a recovery beside unregistered members](bugs/recovery_discards_unregistered_members.md) and
[a deleted volume that returns](bugs/deleted_volume_returns.md). A copy of etcd's data directory has the cluster id, term and revisions of
the original, so the code guessed at a restore from its symptoms: a member's store without its replica, a store without a publisher key, a
voter that answers and lacks a volume. Each guess had a case that looked like a plain loss of disks.

## Options

None was measured. The costs are counts for 2,000 nodes with four stores each.

| Option | Why not |
|---|---|
| Each process saves the last etcd revision that it saw | A restored etcd passes that revision again within seconds, at 2,000 progress transactions a second. |
| One counter in etcd | A restored etcd that advances it twice hides the loss from a witness that was down. So each epoch has a random id, and a key that stays. |
| An epoch for each deletion | 8,000 store header writes for each deletion, and all deletions contend for one key. Only one that [a quorum misses](bugs/deleted_volume_returns.md) opens an epoch. |
| A counter for each witness, which it writes to etcd | A store that is cut off from etcd cannot witness a tombstone, and each epoch costs 8,000 transactions. |
| The list of stores on every store | 64 KiB on each. A count and a digest of the node names decide the same question in 16 bytes, but cannot name an unregistered node. |
| Unconfirmed after every restart of etcd | A power cut with one node down would need an operator. |

## Choice

A witness saves the *keys that etcd must have*: its epoch, and for a store its latest tombstone. A restore that undoes any earlier
tombstone undoes the latest too, so one check is a single read of five keys. "Latest" is by etcd's revision at the check, and not by arrival,
because a pending tombstone arrives late. The trimmer spares the tombstones that stores name in their status, at most one for each store.

An epoch costs each store one read and one header write. A deletion costs three header writes, three reads and one more transaction. An idle
witness holds a watch and sends nothing. A gateway's concurrent attaches share one check.

Tombstones are a queue of 48 KiB in the store's properties. Removing them by age would need to know the oldest backup, which nobody does.

The list of replicas that a recovery discards is in the etcd record, and not in the layout. That is deliberate: when etcd loses the
recovery, it loses the list, and exactly then the discarded replicas may have served again and must be kept.

A confined gateway is not trusted, so its report holds only the administrative commands and the attaches of its own volumes, and its epoch number is never used.

The write-off is the existing `catalog rebuild --ignore-absent-stores`, so the documented procedure after a loss of etcd is unchanged.

## Removed

`DescribeSignOfMove` in the forced recovery, and the `replica_deleted` outcome of a rebuild. `DescribeSilentQuorum` stays: a move between
registered nodes opens no epoch, because a rebalancing makes thousands.

## Details as of release 0.4

### An unconfirmed catalog

Each forced recovery, and each change of the set of nodes, opens a *catalog epoch*. Every store and gateway saves the latest epoch,
and a store also saves the tombstones that it is sent. A process that no longer finds its epoch or its latest
tombstone in etcd marks the catalog as *unconfirmed*. So does `catalog restore`. A crash or a power cut never does.

| While the catalog is unconfirmed | |
|---|---|
| Attached volumes | Work |
| A VM that reconnects after its gateway's restart, or that arrives in a QEMU that was already running | Works if all three replicas of its volume answer, and otherwise waits |
| The QEMU of a restore or of a migration's destination | Fails to start |
| Repairs, `volume create` and changes of settings | Work |
| Any other attach, also that of a plain NBD client after its gateway's restart | Waits 15 s, and then fails |
| `volume delete`, `export`, `force-recover` and `discard-kept`; `catalog backup` | Refused |
| The deletion of former members and of deleted volumes' replicas | Waits |
| `status` | Is `degraded`, and names the stores that are absent |

A controller or `catalog rebuild` confirms the catalog once every store has answered, and the registered nodes are those of the
lost epoch. Before that it repeats the lost deletions, and rewrites each record from the replica with the newest layout.

If a node is gone for good, run `walbd catalog rebuild --ignore-absent-stores`. That confirms the catalog without it, and is
recorded in the audit log. A forced recovery that only the absent stores know stays undone until one of them returns.

If only a gateway has noticed the loss, the other gateways still attach each volume whose three replicas answer. A confined gateway's report
holds only the volumes that are granted to it.

A restore of etcd that undoes no epoch and no deletion leaves the catalog confirmed. The controller then
rewrites the outdated records.

### Deletions

`volume delete` copies the volume's tombstone to stores of three nodes: its members if they answer, and otherwise any others. A store
keeps its latest 2,000 tombstones, or fewer if its certificate list exceeds 195 KiB.

| Case | Result |
|---|---|
| Fewer than two nodes have saved the tombstone | `volume delete` and `status` report the deletion as *pending*. A controller completes it when two nodes answer. Until then a loss of etcd can undo it. |
| etcd has lost the deletion | The confirmation or the rebuild deletes the volume again. While a quorum of its members does not answer, that needs `--ignore-absent-stores`. |
| Such members return with a later write | Their replicas are kept, and `walbd catalog rebuild` restores the volume. |
| A replica has a later write or layout than the tombstone, or a client | The volume is kept, and `status` lists it. Delete it again, or run `walbd catalog rebuild ID` to keep it. This includes a volume with data of which no replica answered at the deletion. |

### Kept replicas

`volume force-recover` discards the replicas that its plan lists. Any other complete replica from before the recovery is *kept*: a
former member that was down, or a member of a layout that etcd had lost. If etcd loses the recovery, the discarded replicas are kept
too, because they may have served since.

A kept replica serves no client. It makes `status` `degraded`, and holds up the drain of its node. `status` shows its id and the end
of its log. Choose one side:

| To keep | Run |
|---|---|
| The volume's present content | `walbd volume discard-kept NAME` |
| The kept replica's content | Stop the volume's client, and run `walbd volume force-recover NAME --from ID --client-stopped` |

To have both, `volume export` the volume before the recovery.
