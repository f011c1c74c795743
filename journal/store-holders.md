# One holder for a store id

## Problem

In 0.1, copies of three running nodes' disks were started under new names that sort first. Both sets
registered the same store ids, the controller moved the layout to the copies and, when they stopped,
back again. 16 MiB written in between read back old, with `Health: ok`. The published progress did not
help: an idle copy is not behind it, and nothing compared a running store with it.

## Options

| Option | Why not, or why |
|---|---|
| Refuse a store id while its node has a lease | An original that is cut off from etcd loses its lease and keeps acknowledging writes. A restart after a crash would wait 10 s. |
| A store stops serving without a lease | Attached volumes would depend on etcd, and safety on a clock. |
| A new store id at each start | Every layout would change at each restart, and a copy would still look like a restart. |
| Bind the id to the hardware | A cloned image has the same inode numbers and machine id, and a moved disk should keep working. It survives as a shortcut: the same file within one boot of the kernel is not a copy. |
| **A claim by compare-and-swap, which passes on only after a clean stop** | Chosen. No clock, and one probe and one transaction at each start. |

The claim is a set of optional fields in the progress record, guarded by the revision of
`publishers/STORE_ID`. A key of its own needed a new access policy, which a 0.1 controller does not
apply, and would go stale while a 0.1 process runs the store. A 0.1 node drops the fields instead, which
says exactly that.

## Wrong guesses

- *A clean stop needs a mark in etcd.* A cluster that is shut down as a whole may stop etcd first. The
  disk's own close record is enough if it belongs to the last run that was claimed, so the claim carries
  a boot count.
- *The holder is a name and one address.* A reboot can swap `/dev/sdb` and `/dev/sdc`, and with them the
  addresses of two stores. Any address of the node counts.
- *A copy has another name or address.* `cluster issue node` writes a wildcard `listen` and a fixed
  `advertise`, so an unedited clone has both. It would raise the published boot count and make the
  original suspect at its next start. Hence the probe of the holder's address, also for a restart.
- *A counter of moves orders two holders after etcd is restored.* A copy that claims the restored clean
  stop gets the higher count although the original has the data. Only adoptions are counted; otherwise
  the journal position decides.

## Adoption

Trusting the operator loses writes: a holder that is only cut off acknowledges a write with replica B,
the adopted copy and a lagging C then form a quorum without it. Marking every adopted replica suspect is
safe, but copies up to 20 TiB to move a disk. Instead the command commits a layout with the new address
before the disk may start. That commit needs both other voters, so both have every acknowledged write
and refuse the old layout. It is impossible when two of a volume's disks move at once, and that case
needs `--force`.

## Gateways

A lease alone would delay each restart after a crash by up to 10 s, and addresses prove nothing, because
clones have equal socket paths. The liveness key therefore names the process, and a successor on the
same kernel checks that it has exited. An abstract socket as a local lock was rejected: any local user
could take it first.
