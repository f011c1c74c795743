# A change of settings starts no epoch

## Problem

A layout was both the configuration of a quorum and a volume's settings. Changing a rate limit fenced the
writer, which attached again and resent its writes, and a detached volume needed a maintenance writer.
Grants and handovers make such changes frequent.

## Options

| Option | Result |
|---|---|
| A second signed record with its own version | Not built. It needs its own delivery, adoption after a restore, conflict rules and rebuild. |
| Settings as log entries | Not built. A detached volume would need a writer, and a gateway would author them. |
| One layout, with the generation of its last change of membership | Chosen. Order, signature, delivery and the [fork rules](layout-forks.md) stay as they are. |

The new field is 0 when the membership changed in this generation, so such a layout has the bytes of version 1.

A handover and the removal of a grant still make an attached writer attach again, because replicas decide
on access at that point. They keep the membership generation, so no epoch has to commit under them.

## Why it is safe

1. **A writer continues only under the same quorums.** A replica keeps its writer only if the new layout has
   the same membership generation, members and size. A commit under the older layout is then one that the newer
   layout would have allowed, and the next change of membership fences both.
2. **An older commit proves the membership.** The planner asks for an epoch of at least the membership
   generation. Each layout since was accepted by a quorum before it got a successor, and a replica takes one
   layout per generation. So no epoch of those generations belongs to another branch.
3. **Forks stay one generation deep.** A change of settings waits for that acceptance too.
4. **Settings take effect when the command returns.** A quorum has then sent the layout ahead of its later
   acknowledgements, on the same connections. A member that reconnects rejects the older layout.

## How it was checked

`MembershipModel` now makes changes of settings, keeps each replica's committed generation as a number, and
lets a writer commit on any replica that would keep it. It finds no lost write in four layouts with a restore and
a lost disk (3.6 million states), or in five layouts with a restore (17.6 million). A search of five layouts and
two restores was stopped after 15 minutes, without a violation and without an end.

Each of the first three arguments was also removed from the model in turn:

| Removed | Counterexample, found within 15 s |
|---|---|
| Comparing members, not only membership generations | A restore gives generation 3 two memberships. A writer of one continues on a replica that has new settings of the other. |
| The commit, for a layout that only changes settings | A joint layout is left although it never committed. |
| The acceptance before a change of settings | Two such changes outgrow the branch that a restore starts, and replace it. |

## The rules in release 0.4

Every change of a volume increments its layout's generation. The *membership generation* is the last
one that changed its members or size.

| Change | Attached volume | Detached volume |
|---|---|---|
| Members or size | The writer attaches again, in a new epoch | A maintenance writer commits an epoch |
| A handover, or the removal of a grant | The writer attaches again | The replicas journal it |
| Rate limits, read-only, a new grant | The writer keeps its epoch | The replicas journal it |

Once the command has returned, the writer acknowledges no write before it has the new settings. One that
attaches with older settings gets the newer ones first.

## Details as of release 0.4

### Rate limits

```sh
walbd volume create db0 --size 100G --iops 5000
walbd volume set db0 --iops-burst 100000 --bandwidth 200M --bandwidth-burst 2G
walbd volume set db0 --iops 0                       # removes the limit and its burst
```

| Option | Meaning |
|---|---|
| `--iops` | Requests per second. A read, write, discard, zeroing or allocation query of any size is one request. A flush is none. |
| `--bandwidth` | Bytes per second, read and written together. At least 64 KiB. Discards and zeroing are free. |
| `--iops-burst`, `--bandwidth-burst` | The requests or bytes that an idle volume saves up and may then use at full speed. It is never less than 100 ms at the limit, which is the default. |

The gateway applies the limits to all the volume's connections together, on both front ends. A
request over the limit waits in order of arrival, and never fails. A new session on the same gateway continues with the
previous balance. An attached volume's gateway gets a change from the replicas, within a round trip of the
command, and applies it without delaying any request. During a migration's switchover on vhost-user, waiting requests run at once,
and their cost delays later ones. When a VM or a read-only client disconnects, its waiting requests are dropped.

### Read-only

| Scope | How | Use |
|---|---|---|
| Every client | `walbd volume set db0 --read-only`, or the same option of `create` and `import`. It is refused while the volume is attached. `--writable` undoes it. | Protects an image. |
| One client | The export name `db0@ro`, which `volume uri --read-only` and `volume attach-args --read-only` print. | Copies a volume. It is refused while a VM may write, and such a VM is refused meanwhile. A client that can name `db0@ro` can also name `db0`. |
| One client, beside a VM | The export name `db0@live`, which `--live` prints. | Inspects a running VM's disk on its gateway. The content changes meanwhile, so a copy is inconsistent. The connection closes when the attachment ends. A VM's disk then waits for the next attachment on that gateway. |

The gateway advertises the export as read-only, and fails its writes, discards and zeroing. A
connection that was opened read-only stays so after `--writable`.
**A plain read-only client owns the volume like any other.** Up to 256 of them can share one gateway, other
gateways are refused meanwhile, and the volume cannot be deleted. A plain client may write beside a plain reader.

A read-only VM has an attachment, like any VM. It excludes writers and plain clients of other gateways, but
read-only VMs on any number of hosts share a volume. The replicas record about 50 of them. A further one keeps no writer out, and is
refused once the volume has been written.

### Labels and names

```sh
walbd volume create db0 --size 100G --label tenant=acme --label tier=gold
walbd volume set db0 --remove-label tier
walbd volume list --label tenant=acme,tier!=gold    # `top` takes it too; a KEY alone tests its presence
walbd volume rename db0 orders
```

A volume has up to 32 labels, of 1 KiB together. Keys have ASCII letters, digits and `._-/`, and values also `:@`.

A rename keeps the id, the data, the snapshots and the grants. It is refused while the volume is attached, because gateways find
a client's volume by name, and while it has a snapshot that has been cloned. The export name and the disk's serial number change with it.

The replicas keep labels and names, so both survive a loss or a restore of etcd. A restore [never undoes a rename](names-and-ids.md).
Both need format version 4.
