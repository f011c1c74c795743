# The vhost-user back end

## Problem

QEMU's NBD client keeps 16 requests in flight and copies each through a socket. vhost-user removes
both limits, but a connection no longer names its volume, it outlives the guest's use of the disk,
and the gateway works directly on memory that another process controls. The only packaged library,
DPDK's, brings 226 packages and its own threads, so the back end follows the specifications instead.

## How a socket comes to exist

| Option | Why not |
|---|---|
| A socket for every volume on every gateway | 40,000 listeners per host, and every gateway watches the whole catalog. |
| QEMU listens and the gateway connects | The gateway still needs a list of paths. |
| A record in etcd per gateway and volume | A second kind of state to delete with the volume, and credentials for whoever starts a VM. |
| **The socket file is the record** | Chosen. |

The gateway watches one directory with inotify and replaces an empty `NAME.sock` by a socket. It never
unlinks one, so its successor finds the same set. File permissions are the access control. The cost
is that `attach-args` must run on the VM's host, and that a deleted volume leaves its socket.

## Which thread owns a connection

The destination of a migration connects while the source owns the volume, so a connection cannot
attach on arrival as NBD's does. Messages also arrive while requests run: a new memory table, the
dirty log, an interrupt descriptor. Keeping messages on the accepting thread would need a lock or an
acknowledged snapshot for each. Instead the whole `Device`, socket included, moves to the volume's
thread when a queue starts and back when the volume is released. Nothing is shared, and a reply to
`SET_LOG_BASE` implies that every later write is logged.

## When a device releases its volume

The first version released the volume whenever all queues had stopped, since that is what a
switchover looks like. So do a pause and a reboot. A second VM that was waiting then took the volume,
and the first resumed later with caches that no longer matched the disk.

| Option | Why not |
|---|---|
| Release on every stop | The corruption above. A paused VM's volume could also be deleted. |
| Release only on disconnect | Every migration needs a handover, or stalls until the source's QEMU exits. |
| Refuse the second VM in its handshake | A migration's destination sends the same messages. |
| **Release on a stop while `VHOST_F_LOG_ALL` is set** | Chosen. |

QEMU sends nothing to a stopped device, so the migration of a paused guest is invisible, and its
destination waits for the source to exit. After a gateway restart, a paused guest looks like a
destination and owns nothing until it resumes.

With a [record on the replicas](vm-identity.md), that rule applies only before the format switch. Afterwards no
stop releases anything, and a migration needs a handover.

## A migration while the source's gateway is down

The in-flight region stays with the source. We expected a gap between the used index and the base that QEMU
migrates, but a QEMU that has lost its back end takes the used index as the base. If request B has overtaken A, the
destination would skip A and execute B twice.

| Option | Why not |
|---|---|
| Complete in order | A slow read would delay every write behind it. |
| Complete in order only while the dirty log is on | The migration may start after the gateway has died. |
| Compare the two rings | Drivers reuse descriptors, so the difference needs a point at which both rings had the same requests. |
| List the unfinished requests in the used ring's free slots | Completions overwrite them before the index is published, so a kill in between loses one. |
| **Count the completions since that point, in the used ring's flags** | Chosen. The flags and the index are one 32-bit store. |

The cost is one stored number per request. If the point is more than a ring back, the queue does not start.

The virtio specification lets a device store only 0 or 1 in the flags, so this deviates from it. Linux tests bit 0 alone,
but some small drivers kick only if the whole field is 0. They miss no request: the count is nonzero only while a
request is unfinished, and each completion polls the queue again. A driver with one request at a time never sees a count.

## Truncated memory

Requiring `F_SEAL_SHRINK` would be simplest, but only a memfd can be sealed, which excludes
`memory-backend-file`. Copying with `process_vm_readv` costs a system call per access. A SIGBUS
handler that replaces the mapping and sets a flag costs one load per request. The flag is checked
before a write is submitted and before a completion is published, because the interrupted copy
continues with zeros.

## Polling

The loop polls busy queues in the same spin as its sockets, with kicks suppressed. The table compares
that with a build that always asks for kicks. The machine had a load average of 36 to 40 on 32 cores,
so each cell lists all three alternating runs of 2 s. "Null" completes a write after copying it.

| | Kicks | Polling |
|---|---|---|
| Null, depth 1, median µs | 6.3, 6.3, 6.1 | 5.2, 3.8, 6.2 |
| Null, depth 256, thousand writes/s | 945, 480, 502 | 2,056, 671, 297 |
| Three replicas, depth 1, median µs | 48, 114, 181 | 48, 156, 127 |
| Three replicas, depth 256, thousand writes/s | 79, 76, 70 | 93, 61, 61 |

With replicas, the noise exceeds any difference. Polling stays because this client's kick is a cheap
system call, whereas a guest's is a VM exit, which was not measured. The null rows show that the front
end is not what limits a volume. In a profile at depth 256, the one copy is 15% of the gateway's time
and no other function of the front end exceeds 1.5%.

`bench/run --repeats 3 --duration 5`, on tmpfs with a load average of 52 at the start:

| | NBD | vhost-user |
|---|---|---|
| One volume at depth 256, writes/s | 121,000 (93,000 to 122,000) | 135,000 (134,000 to 171,000) |
| Depth 1, mean µs | 137 (63 to 212) | 57 (50 to 64) |

Three alternating runs of 2 s with `walbd bench`, at a load average of 33, confirmed only the latency:
51 to 63 µs against NBD's 60 to 98 µs. The rates overlapped, at 68,000 to 127,000 writes/s against
87,000 to 125,000.

## What QEMU 7.2 did

- A proxy cut QEMU's reconnect after a chosen message, with the guest writing. After a cut at message
  0 or 5, QEMU connected again and never sent anything. All 30 cuts from message 10 on were harmless.
  The first version delayed the handshake until etcd answered, and closed it for an unknown volume.
  Either could have hung a disk for good, so the handshake now proceeds after at most 1 s.
- After a restart while the device is stopped, QEMU starts it without negotiating again, and ignores
  later disconnects. No reply can change that. Pausing and resuming the VM recovers, although the new
  gateway answers `GET_VRING_BASE` with 0: it derives the position from the used ring and the
  in-flight table, not from `SET_VRING_BASE`.
- libvirt 9.0 silently drops an NBD disk's `<reconnect>`, as `virsh domxml-to-native` shows.

## What the tests missed at first

Two deliberate bugs checked the black-box tests: no in-flight table, and completing a write before it
is durable. The checked load caught both. SQLite in a guest caught neither. It completes requests
almost in order, so it hardly needs the table, and its commits were counted while the nodes were
still up. Dropping the guest's page cache made things worse: the database then blocked on a read as
soon as the quorum was gone. Counting commits a second after the power cut catches the second bug,
with 1,689 commits seen and 1,521 recovered.
