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

## Details as of release 0.4

### Attachment

A connection attaches the volume when one of its queues first starts. The destination of a migration attaches
when the guest's state arrives, and no request is served before that. Attaching needs etcd. If a new device does not
learn its size, QEMU fails the start or the hot plug within 16 s. `GET_VRING_BASE` stops a queue, and is answered
once every request that was in it has completed.

The attachment outlasts stopped queues, as in a pause or a reboot of the guest, and a
closed socket. vhost-user has no message for unplugging. A device counts as unplugged when, after a complete handshake
and with all queues stopped, its back-end channel closes while its socket stays open. `device_del` does that.

A named attachment has one writable device at a time, and a second one waits.

#### A second VM waits

A second VM is not refused as on NBD, because a handshake does not attach the
volume. Its requests wait in the queues, and `walbd status` lists it. About every 10 s the gateway counts
the event `vhost_user.device_waiting` and logs the cause:

```
volume db0: the vhost-user device of process 977 is waiting: volume db0 is attached by host1 (VM process 4242); ...
```

| The waiting VM | Gets the volume |
|---|---|
| Has not completed a request yet | When the owner exits, or by a takeover. Stop it if it was started by mistake. |
| Was migrated or restored without its version | Only under an unverified handover. |
| Has lost the volume | Never. |

### Restarts

QEMU keeps a shared in-flight region, in which the gateway records each request from its fetch to its
completion. The next gateway submits those requests again, in their original order across all queues and
before any new request of any queue. The region has the layout that the
vhost-user specification gives, version 1, followed by room for queues that are larger than QEMU announced, as those of QEMU 10.0.13 can be.

A write waits until the earlier writes that it overlaps, in any queue, have been shown to the guest as complete. So a
resubmitted write never replaces a later one.

#### A restart during a migration

The region does not migrate, and QEMU discards the log of the pages that the gateway has written when their connection
ends. So the gateway saves two facts for each device before it acknowledges the message that changes them. Either one fails a
migration or a save at its switchover, and the guest keeps running at the source.

| Fact | Holds from | Until | Remedy |
|---|---|---|---|
| The queues run | The start of a queue | All queues have stopped at the gateway | Resume the VM and try again. |
| The dirty log is lost | The end of a connection that has `VHOST_F_LOG_ALL` | QEMU turns the log off, or one migration has been refused | Repeat the migration. |

The check needs QEMU's `dbus-vmstate` object. A named attachment or a `@live` disk of a process that is not connected to the
relay at the handshake does not offer `VHOST_F_LOG_ALL`, so QEMU refuses to migrate or save that VM.

### Features

| Area | Supported |
|---|---|
| Queues | Up to 256 split queues of up to 1,024 descriptors. Indirect descriptors and the event index. |
| Read, write | Multiples of 512 bytes. The device asks for at most 126 segments of 256 KiB. It also serves larger requests, such as UEFI firmware's, below 4 GiB and 32 MiB at a time. |
| Discard, write-zeroes | One range of up to 1 GiB. Both read back as zeros, and whole blocks become holes. |
| Flush | Completes at once, because every completed write is durable. The device reports no write cache. A guest may turn that setting on, which changes nothing. |
| Get-id | The serial number, which is the volume's name if that has at most 20 characters. |
| Protocol features | `MQ`, `LOG_SHMFD`, `REPLY_ACK`, `BACKEND_REQ`, `CONFIG` and `INFLIGHT_SHMFD` |
| Growth | A configuration change message, at once or when the queues next start. |

A connection has at most 1,024 requests and about 64 MiB outstanding, or less if the gateway's
memory budget is used up. Further requests stay in the
queues. All queues of a volume are served by one thread. It polls them, with kicks suppressed, until
they have been idle for 1 ms or the thread sleeps.

Packed queues and an IOMMU are not supported. Guest memory has at most 8 regions,
which limits memory hotplug.

### Bad input

A write's data is copied out of guest memory once, and the checksums and all replicas use that copy.
A guest that changes a buffer in flight stores some mix of its versions, the same on every replica.

| Input | Result |
|---|---|
| A request outside the volume, of a wrong size or direction, or a write to a read-only export | Status `IOERR` |
| An unknown request type or flag | Status `UNSUPP` |
| A write to a read-only configuration field | A nonzero acknowledgement |
| A bad index, a loop, a nested indirect table, a buffer outside guest memory, no status byte, or a descriptor that is already in flight | The queue is ignored until the guest resets the device. Other queues continue. |
| A malformed or unknown message, misplaced rings, or a dirty log that is too small | The connection is closed, after a nonzero acknowledgement if the message asked for one. |
| A truncated memory file | The connection is closed, and nothing that was read from the missing pages is written. |

The last three are logged. So is a refused request, at most every 10 s for each connection.

### Deviations from the specifications

| The specification says | The gateway | Reason |
|---|---|---|
| `SET_VRING_KICK` without a descriptor asks the back end to poll | Closes the connection. | An idle gateway sleeps. |
| A started but disabled ring is processed without side effects | Leaves new requests in the ring, and finishes those that were available when it was disabled. | A disk cannot discard requests. |
| `SET_VRING_BASE` sets the next available index | With an in-flight region, derives it from that and the used ring. | QEMU's value can be wrong after a restart. |
| `need_reply` requires `REPLY_ACK` | Always obeys the flag. | QEMU 7.2 can reconnect without negotiating. |
| A device that cannot continue sets `DEVICE_NEEDS_RESET` | Signals the queue's error descriptor. | The `STATUS` protocol feature is not supported. |
