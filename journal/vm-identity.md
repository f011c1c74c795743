# Telling VMs apart, and knowing when one is gone

## Problem

The [record on the replicas](ownership-record.md) names a VM. The gateway must supply that name, give
the same one to a QEMU that reconnects and another to a second QEMU with the same arguments, and end
the record without ever taking silence for an exit. Neither protocol carries an identity.

## Identity

| Option | Why not |
|---|---|
| A random token in the arguments | Two VMs that are started from one definition share it. |
| The inode of the guest's memory | Only vhost-user has one, and nothing tells when it is gone. |
| **The Unix socket's peer process** | Chosen. A pidfd needs no privilege and reports the exit. |

A process id is reused, so the identity adds a token: the pidfd's inode number from Linux 6.9 on, and
otherwise the start time in `/proc`. With `hidepid` on an older kernel there is neither, and the token
is 0. We expected that to be unsafe. It is not: if the id has been reused, the first VM is dead, so
confusing the two never gives two writers. The dangerous error is the opposite one, a VM that looks new
because its token became visible. So 0 matches any token, and a listed VM keeps its first identity.

"Another boot id means that the host has rebooted" was wrong too. A copy of a host's image has the same
gateway name, machine id and state file, while the original's VMs may still run. Only another boot id
with the same host id, which includes the network cards' addresses, is proof. A PID namespace counts as a
host of its own, because a missing process id proves nothing about another namespace.

A VM on loopback TCP, or outside the gateway's PID namespace, has no peer process. Treating all of those
as one VM would fence them together, so a client that says it is a VM is refused there.

## Unplugging

On NBD, QEMU sends `NBD_CMD_DISC` when it deletes the node, and not when it reconnects. vhost-user has no
such message. `device_del` stops the queues, as a pause does, and leaves the socket open. But it closes the
back-end channel, which a pause does not, and a disconnect closes only after the socket. That order is the
signal. If the gateway sees both closed with stopped queues, it cannot tell `chardev-remove` from a paused
VM that dropped its connection, and gives QEMU three of its reconnect intervals. That is a timeout, so it can be
wrong: the disk stays listed, and a guest that returns with a used ring is refused.

One QEMU may have two NBD nodes of one volume, and reconnects each only for a request. At first, deleting the
connected one ended the record under the other. The list now counts the connections that the VM has had open at once,
and the record ends with the last `NBD_CMD_DISC`. A node that is added while the first is disconnected cannot be told
from a reconnect, and is not counted.

## The gateway's list

The replicas know who has a volume, but a gateway cannot ask 120,000 of them which records name it, and
they cannot know that the name `db0` once meant another volume to some process. A local file holds that.
It is synced before a VM's first attach, so that a record never outlives a power cut unlisted. At first every
VM started even if it could not be written. An unlisted VM without an id then reached a new volume of the same name
after a gateway restart, so a new VM of that kind is now refused.

A gateway that starts without the file, as after an upgrade, attaches every vhost-user client that is older than
itself at once. Otherwise a paused VM would own nothing until it resumed.

## A second VM on vhost-user

It cannot be refused in the handshake, so it waits. What it may do later depends on its used ring:

| Used index when refused | It is | It gets the volume |
|---|---|---|
| 0 | A new guest without caches | When the owner is gone. Not by a handover to its host, which would let it steal from the source. |
| Above 0 | A migration's destination without a handover | Only by command, because the source may have run on. |

The first version attached only when a queue started. A paused guest that was migrated then had no record once its
source had exited. Under an open handover a device now attaches at its handshake.

Refusing every guest with a used ring and no record was simpler, but would have ended `virsh save` and
`restore`. Such a guest attaches if it finds the volume free.

So did a paused guest that was migrated without a handover, even after another VM had written: it was never refused,
because its queues start only when it resumes. The gateway now reads the record once a second while a device has not
attached, and another VM in it counts as a refusal. Attaching at the handshake would have needed no extra read, but a
device that never starts gives no signal when it is unplugged.

## Read-only clients

The first version gave read-only VMs a check that no writer had attached since, and counted every session
of plain clients as a writer, because a writable connection may join one. A backup through `NAME@ro`
then locked out a read-only VM that was idle and disconnected. A plain session now attaches again, as
a writer, when its first writable connection arrives.

A VM is refused while an ordinary reader is connected. Closing the reader instead would also have
failed its copy, but a client that reconnects by itself could have continued after the VM's exit.

## A second independent check

The check of 96cb21b, with 282 cases on QEMU 7.2 and 10, got a second writer in two ways:

| Front end | Steps | Cause |
|---|---|---|
| NBD | VM A writes and idles, and its gateway restarts. A adds a second block device for the same export and deletes it. B writes and exits. A's first disk then reads B's data, and writes. | The second disk's connection looks like the first one's reconnect, so its disconnect request ends the record and A's entry in the list. Not fixed. Keeping the entry would refuse an ordinary replug, unless it also named the last writer. |
| vhost-user | A writes and is paused, and the volume loses its quorum. A migrates without a handover and exits, and the nodes return. B writes and exits. The destination resumes, reads B's data, and writes. | `CheckForOtherVm` never saw A's record. Fixed: a record that cannot be read counts as naming another VM. A VM that is restored from a file at such a time then needs `handover start` too. |

Once, B's write succeeded after a gateway restart while a paused vhost-user VM was under SIGSTOP. That VM may have died, no
log was kept, and 116 repeats refused B.
