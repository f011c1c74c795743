# Handing a volume over between gateways, and telling gateways of changes

Since format version 4, [a guest carries its volume's version](guest-versions.md). That replaces what this entry says about
recognizing migrations and fencing VMs.

## Problem

QEMU's destination opens an NBD disk and reads its first sector while the source is still writing.
Nothing in NBD says when the switchover happens, the migration may fail after any step, and either
gateway may restart. Two gateways must never write at once, and no delayed write of the source may
land over the destination's (R10, R11). A gateway may not write volume records, so it cannot record
the switchover in etcd.

## How a gateway learns of a change

| Option | Verdict |
|---|---|
| Watch every volume record | Every gateway would receive every change of 40,000 volumes. |
| One watch per attached volume | 40,000 watches on etcd, all reopened when it restarts. |
| A notification key per gateway | The command has to find the owner, which races with an attach. |
| Put the settings in the layout | Chosen. |

Replicas already journal the layout, push a newer one to their writer, and reject a writer with an
older one. So a change costs no etcd traffic, cannot be missed by a gateway that is attaching, and
survives a rebuild of etcd. The price is one more attach per change.

## Reads before the switchover

These options were compared on paper. Only the last was built.

| Option | Verdict |
|---|---|
| Move the volume to whichever gateway has a request | Each read at the destination fences the source under load, and a delayed write can take the volume back. |
| Borrow the epoch for a read, as a maintenance writer does | Little code, but the running guest stalls for two attaches, and for 5 s or more if the destination hangs meanwhile. |
| Forward reads to the source gateway | Needs a protocol and listeners between gateways, and fails when the source is down. |
| Read from the replicas without an epoch | Chosen. |

The destination asks a quorum for its last seq, and reads from a replica once that has committed the
highest. It takes two round trips, and up to 50 ms more for the commit mark of a source that has just
gone idle. Only replicas that follow a writer count: the writer has checked them for a rollback, and
it will send the commit mark. Without a writer the destination starts a maintenance writer, which
does both and yields to a returning source.

The same reads could serve one read-only volume on many hosts. We did not offer that: such a reader
holds no claim, so nothing could refuse the volume's deletion or push its settings.

## The switchover

The destination's first write attaches by force. Fencing alone is not enough: the fenced source's
QEMU reconnects, and would get the volume whenever the destination's gateway restarts. So the high
20 bits of the destination's session id carry a tag of the handover. Epoch-start entries already name
the last client session through checkpoints, resyncs and maintenance writers, so the log itself says
that the handover has happened, and any untagged session refuses to attach. A takeover is the same
attach, made by the command.

The mirror image also needed a rule. A write can wait in a partitioned destination while the operator
cancels and the source continues. If the handover has ended when that session reaches the replicas,
it stops and drops the write.

## Testing with QEMU 7.2

- A vhost-user destination hung in 5 of 5 runs when its gateway had restarted before the switchover.
  QEMU had reconnected without negotiating, and waited for an acknowledgement that the new connection
  had not agreed to send. The gateway now honors the flag regardless. That QEMU process still ignores
  the next disconnect, for which we found no remedy in the back end.
- A guest kernel then panicked after a migration, and we suspected our dirty-page log. An emulated
  guest without any disk also crashed: 4 of 4 guests with 512 MiB failed within ten migrations, and
  4 guests with 512 MiB plus 8 KiB survived all 40. The test uses the odd size.

## Resent writes took a block back

Simulator seed 421400 broke P3. The owner attached again after a layout change, adopted a log that
held its unacknowledged writes A and B of one block, and committed them with its epoch start. It then
resent both. It holds its own reads meanwhile, but the destination's reads do not pass through it, and
they returned B, A and B.

| Option | Outcome |
|---|---|
| Resend only the newest version of each block | Built first. 81 of 1,000 seeds failed: A was acknowledged without ever being in two journals, which P1 forbids. |
| Do not resend what the adopted log holds | After a maintenance writer, the log's epoch history may no longer tell which entries those are. |
| A replica serves the destination only after the resent entries have committed | Chosen. `FollowRequest` names the last of them. |

That leaves the maintenance writer, which commits and serves whatever prefix it finds. One such read is
harmless, because A and B are concurrent and either order is legal. But if a second maintenance writer
interrupts the resend, the reads may be B and A, and another resend would add B. The owner ends its
session instead. That takes a handover, overlapping writes in flight, and two losses of the quorum
within one resend.

Replicas now remember 64 epochs, so a writer [skips what the adopted log holds](bugs/resend_reverts_sub_block_write.md), and these
rules apply only if the history is too short.
