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

## Details as of release 0.4

### Moved and copied disks

A copy of a disk, as in a cloned machine image, has the original's store id. Each store id therefore
has one *holder*: a node name and an address, recorded in etcd and on the disk. A node claims the id
before it writes to the disk.

| The disk starts | Result |
|---|---|
| anywhere, while the holder answers | Refused. |
| on the holder, at any of its addresses | It runs. An old image is rebuilt. |
| on the holder at a new address, and the host has not rebooted | It runs, if it is the same file or device. |
| elsewhere, exactly as the holder's last clean stop left it | It runs, and its node is the new holder. Of several copies, the first wins. |
| elsewhere, in any other state, or after etcd has lost the record | Refused. |

A refused disk is never changed. The message names both nodes. The node exits with code 1 if it has no
other usable store, or has the holder's name. Otherwise it serves its other stores, and `status` is
`degraded` and shows the message. If the disk is a copy, erase it with `node format --force PATH`, or
remove it from the configuration. If it was moved after a crash, run the command from the message and
start the node again:

```sh
walbd node adopt 70fa03a6e455b56d --node node7 --address 10.0.0.7:7700
```

`adopt` needs a controller, and refuses while the old holder answers or has a lease in etcd. That holder may
only be cut off, so `adopt` fences it: the other two replicas of each volume stop accepting its address. No
acknowledged write is lost even if the disk is a copy, and a disk that is out of date is rebuilt. The old holder
exits when it reaches etcd again.

After a restore of etcd, `adopt` refuses until `catalog rebuild` has restored the records of the store's volumes. A disk whose
replicas differ from those that `adopt` fenced starts as unverified.

Nothing can be fenced, and `adopt` needs `--force`, if a volume has no quorum without the store (as when several disks are
moved), or if the new node has the old one's address. Use it
only if the old node is powered off and the disk is its own.

#### Unverified disks

A disk may be a copy that lacks acknowledged writes if it starts on another node without a fence of exactly its replicas, after `adopt --force`, or in
another file or block device than it last ran in. A disk may also lack such writes if its last journal batch is damaged. Each of its replicas then shows as `behind`, and counts toward a quorum only
after both other replicas have answered and it has caught up. That normally takes seconds. Meanwhile the volume is unavailable if
another of its nodes is down. If that node is gone for good, run `volume force-recover`, which keeps the higher log.

A file is recognized by its creation time. A block device, and a file whose file system has no such time, is recognized only until
the host reboots.

#### Restored disks

A disk that was restored from a backup or a snapshot into the same file or device lacks writes that it has acknowledged.
**Declare the restore before the node starts**, with a label that the store has not had yet:

```toml
[[node.stores]]
path = "/dev/nvme0n1"
restore_label = "2027-01-10"
```

The disk is then unverified at that start only, so the line can stay. Without a declaration, these witnesses expose it:

| Witness | Exposes | Result |
|---|---|---|
| The content of `generation_id_file`, at the node's start | Any restore or clone by a hypervisor that changes it | Unverified |
| The progress in etcd | An image from before the node's last publication | Every replica is replaced. |
| The file `commits-*` in a gateway's `state_directory`, when that gateway attaches | An image from before the last write that the gateway acknowledged with this replica. After a power cut of the gateway's host, from before the kernel's last writeback. | The replica is replaced. |
| Each other replica | An image from more than about 1 s of writes before that replica's last contact with a writer | The replica is replaced. |

The default `generation_id_file` is QEMU's, which exists in a VM with libvirt's `<genid/>`. Linux lets only root read it, so for the packaged
service copy it at each boot to a file that the node's user can read. Other hypervisors need a file that you provide.

#### Copies that are not refused

In the first two cases, the one that has written less exits once both run.

- A copy with the holder's name and address starts while the holder does not answer. It is unverified if it is in another file.
  The clone of a whole machine is like a restored disk.
- After etcd is lost or restored, a former holder's disk can start until the present holder has registered
  again. So can a copy of the clean stop that the backup records, which is unverified. **Start the present holders first.**
- A disk that release 0.1 wrote does not record its holder, so the check at its first start needs etcd's data.

### Node and gateway names

A second node or gateway under a running one's name exits with code 1. Give it another name.

| Process | At its start |
|---|---|
| A node whose name is registered with other addresses | Waits up to 15 s for that lease to end, and exits if it does not. It also exits if another store of that name still answers. |
| A gateway whose name another process holds | Waits and exits likewise, before it opens a socket. It does not wait for a predecessor that has exited on the same host and in the same PID namespace, or for one of release 0.1 that has an address in common. |

A duplicate that advertises a node's address can start while that node is down. It exits once the node serves again.

A process that was cut off from etcd may find that another has taken its name. It logs an error that names
both, and keeps serving its clients. `status` warns of such a gateway. Stop one of the two.
