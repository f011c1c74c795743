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
| An epoch for each deletion | 8,000 store header writes for each deletion, and all deletions contend for one key. |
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
