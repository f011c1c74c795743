# Telling VMs apart, and knowing when one is gone

Since format version 4, [a guest carries its volume's version](guest-versions.md). That replaces what this entry says about
recognizing migrations and fencing VMs.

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
wrong: the disk stays listed, and a guest that returns with a used ring is refused if another writer has had the volume.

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
`restore`. Such a guest attached if it found the volume free, until the [third check](#a-third-independent-check).

So did a paused guest that was migrated without a handover, even after another VM had written: it was never refused,
because its queues start only when it resumes. The first fix read the record once a second while a device had not
attached, and another VM in it counted as a refusal ([replaced below](#polling-misses-a-source)). Attaching at the handshake would have needed no extra read, but a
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
| NBD | VM A writes and idles, and its gateway restarts. A adds a second block device for the same export and deletes it. B writes and exits. A's first disk then reads B's data, and writes. | The second disk's connection looks like the first one's reconnect, so its disconnect request ends the record and A's entry in the list. [Fixed below](#an-unplug-is-not-always-proof). |
| vhost-user | A writes and is paused, and the volume loses its quorum. A migrates without a handover and exits, and the nodes return. B writes and exits. The destination resumes, reads B's data, and writes. | `CheckForOtherVm` never saw A's record. Fixed: a record that cannot be read counts as naming another VM. A VM that is restored from a file at such a time then needs `handover start` too. |

Once, B's write succeeded after a gateway restart while a paused vhost-user VM was under SIGSTOP. That VM may have died, no
log was kept, and 116 repeats refused B. It recurred in a test, with a log: the stopped QEMU had exited, in the second in which the
shell that had started the test in the background did. A stopped process of such a job gets SIGHUP and SIGCONT, which a script confirmed,
and under qtest QEMU prints nothing for that. The gateway was right then, and probably the first time too.

## An unplug is not always proof

Once a connection of a VM has closed without an unplug, the next one may be its reconnect or another disk, and nothing in NBD
says which. Read-only VMs had the same fault: the unplug deleted the entry that held their last writer.

| Option | Verdict |
|---|---|
| Keep the record until the process exits | After any gateway restart, no hot-unplug would free a volume. |
| Ignore the unplug of a connection that sent no request | QEMU reconnects only for a request, so this catches the reproduction. One read through the second disk defeats it. |
| Keep every unplugged VM listed | Moving a disk from A to B and back would always need an extra step. |
| **End the record, and keep the entry if a connection was ever interrupted** | Chosen. The entry has the id of the VM's last session, and the attach compares it with the record's last writer in the same consensus round. |

The VM can still lose its volume this way, but it never returns after another writer. A real replug looks the same as the old
disk, so it needs a way in. `handover start` or `takeover` was the first idea. But both name only a gateway, and the old disk
retries forever, so it would have used a command that was meant for another VM on its host. That was already true of a
paused vhost-user VM that had been taken for unplugged, which now follows the same rule. Only the new disk can present a new
export name (`+N`), so that admits it, and the names that the VM used before stay refused. On vhost-user, the unused ring
of a new device does the same. It is unknown until a queue starts, so such a device does not attach at its handshake.

## Polling misses a source

A paused VM that migrated without a handover while etcd was down wrote after another VM, if its destination had started before
the source attached and the destination's gateway reached etcd again only after the other VM had exited. So did one whose
destination's gateway was down. With the source attached first it was refused, because the first poll had seen the source.

No polling interval closes that. The next fix, which the third check replaced too, was this: QEMU cannot receive a migration until the gateway has answered its handshake, and the source
cannot have exited by then. So the gateway reads the record once, and saves the result before it answers. If the record
names a running VM or cannot be read, a guest with a used ring needs a handover. Otherwise it attaches only while the last
writer is unchanged, which also notices a plain client. That costs a quorum read and a sync for each new device, and removes an
etcd lookup and a quorum read from every second of a paused one.

## Who is a handover's destination

| Option | Verdict |
|---|---|
| `handover start` names the process | An NBD destination opens its disk as it starts, so the handover must exist before the process does. |
| A token in the destination's arguments | libvirt starts the destination from the source's definition. |
| An unused ring means a new guest | Only on vhost-user, and only after the VM has registered and blocked the real destination. |
| **`-incoming` in `/proc/PID/cmdline`** | Chosen. QEMU receives no migration without it, so refusing its absence breaks none. It works on both front ends, before the registration. |

A vhost-user device also remembered which VM had the volume at its handshake. We claimed that no handover then gave it the volume
of another, which was wrong: the comparison ran only while the record had an attachment ([replaced below](#a-third-independent-check)). What remains is a wrong QEMU with
`-incoming`, which includes a running VM that once migrated there and hot-plugs the disk, and a process that is hidden or is not QEMU.

## Why a resumed NBD source cannot be detected

The two gateways see the same requests in these cases:

| Source | | | | Destination |
|---|---|---|---|---|
| write | flush (pause) | write (resumed) | flush (switchover) | first write, which must succeed |
| write | flush (switchover) | write (resumed by hand) | flush (pause) | first write, which must fail |

A rule that refuses the second refuses the first. A part could be caught: a source that has written since its last flush is
still running. We did not build that. Each flush and the write after it would have to reach the replicas under a handover, and
with `cache.no-flush=on` QEMU sends no flush, so a correct migration would lose its disk. Closing it needs the source's
run state, which only QMP has. `handover end` before the source resumes supplies the same fact, and the source's next write then fences the destination.

## A third independent check

The check of dce0c51, with 376 cases, found four more violations:

| Front end | Steps | Cause |
|---|---|---|
| vhost-user, 12 of 12 | A is fenced, or is the source of a completed migration. B writes and exits. A migrates without a handover, and its blocked write replaces B's block. | The volume was free and unchanged since the destination's handshake, as for a restored VM. |
| vhost-user, 9 of 9 | A destination without a handover waits, and its source exits. B writes. A takeover to that gateway, or a handover that is meant for B, admits it. | Its source was compared only while the record had an attachment. |
| vhost-user, 3 of 3 | A VM is restored paused beside a connected plain client, and misses its writes. | The last writer changes when a session attaches, not when it writes. |
| NBD | The list cannot be saved, the gateway restarts, and a second disk is added and deleted. The first disk returns after another writer. | Only a missing or unreadable list made an unlisted VM count as interrupted. |

All three checks had found holes in one allowance: a guest with a used ring and no record was admitted if what the gateway had
seen of the record suggested that it had missed no write. A guest does not carry the time of its state, so no such evidence is proof.

| Option | Verdict |
|---|---|
| Compare more at the handshake, such as the log's position or the fenced VMs | A fenced guest that migrates to a free volume still looks exactly like a restored one. |
| A command that names the waiting process | It would rescue a forgotten handover in place, but needs a new field in the settings, and an operator could still name a stale guest. Not built. |
| **Only the handover that was open when the device first connected, until it is complete** | Chosen. A command never reaches a guest that already waits, and a takeover, which is complete at once, admits none. |

One number in the list replaced the source's identity, two flags, and the last writer at the handshake. It also stops a leftover
destination of the same source, which no check had tried. A device whose queues have not started counts as migrated, or an open takeover would
admit it at its handshake. With no source, the destination takes the volume at once, which fences a plain client.

The price: restoring a saved vhost-user VM needs `handover start`, a destination may no longer start before its handover, and a
guest that was migrated without one must be migrated again. `handover start` now refuses while a completed handover is open,
where it used to succeed without effect.

On NBD, every VM that is older than the gateway now counts as interrupted. That left the export names: an unsaved name looked like a new
disk after a restart. Keeping the interruption across a new disk was tried first, but every later replug then needed another number.
Now only a numbered name is a new disk, and it must be saved before its first use.
