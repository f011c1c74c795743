# A guest carries its volume's version

[A later entry](loaded-guests.md) extends the check to holders that load a snapshot, and to named attachments.

## Problem

Release 0.3 inferred who a VM was, and whether it had migrated, from `/proc`, timers and ring indexes. The
[record](ownership-record.md) had one VM, one destination and eleven flags and counters for the cases that had been met.
Eleven of the twenty known cases of lost data or two writers had this one cause, and each fix added a case. `virsh migrate`
without a handover exited 0 and hung the guest's disk.

The design lacked one fact: which state of the volume a guest's memory reflects.

## Options

| Option | Why not |
|---|---|
| A single-use id for every VM | It orders writers, but cannot date a saved state. It remains as named attachments, whose orchestrator vouches for the guest. |
| QMP events | They race with the first I/O, and are not replayed after a disconnect. A monitor gives the gateway control of the VM. |
| libvirt hooks alone | None runs at the source's switchover or at a hot plug, and a save looks like any stop. |
| A libvirt lock plugin | Its interface is private. |
| vhost-user device state | QEMU's block device does not use it, and NBD has none. |
| Locks as in RBD, DRBD or NVMe reservations | They know nothing of a guest's caches. |
| A counter as the version | It could repeat after a forced recovery. |
| **A random version, which QEMU's `dbus-vmstate` object carries** | Chosen. [The rules](../docs/architecture.md#attachments) are a pure function. |

## What changed between the model and the code

- **The version is saved before it commits.** The first plan committed a version and then saved it. A crash in between left the
  process a holder, but its saved state stale, so a migration from that state was refused. The guest now saves the old and the new
  version together. Both are safe, because a volume never returns to an earlier version.
- **A save abandons a version that has not committed yet.** Otherwise the saved state would contain it, and a waiting write would
  then run under it.
- **A guest without a version does not join beside its own writer.** It would learn a version that the writer still uses, and a
  repeated commit of that version would not outdate it.
- **A read in standby is confirmed by a second quorum sample**, and does not name its version to the replica. One replica's answer
  cannot prove that no quorum has a newer version. Such a read takes three round trips, and only a holder beside another one pays
  them.
- **The record holds about 50 holders**, because a replica's metadata has 16 KiB and the layout may take half. Release 0.3 served
  256 read-only VMs of a gateway. Further readers therefore stay unrecorded and check the version.
- **A forced command draws a version only if it removes a holder.** A takeover of a free volume keeps its saved guests restorable.
- **The destination of a release 0.3 handover is not converted to a holder.** No version dates its state.
- **A plain client commits its version with its first write**, so that `qemu-img info` outdates no saved guest. That write needs a
  quorum before it reaches any replica. Five simulator scenarios had put a first write on one replica behind a partition, and
  failed; others would have passed without testing anything. The scenarios' clients now commit the version with their attach.
  Comparing log positions at the next epoch would avoid the extra epoch, but the adopted record and the adopted log can come from
  different epochs.
- **A holder that was fenced without noticing reported a loaded guest as joined.** Two of the first 4,000 seeds found it. Its requests
  failed correctly, but QEMU would have ended the source. It now confirms its epoch first.

## Weakened rules

Each is a patch in `tests/mutations/`. The counts are of seeds 1 to 300, a third of which have VMs.

| Patch | Seeds that report P7 |
|---|--:|
| `fenced-vm-returns` | 20 |
| `join-ignores-other-guests` | 20 |
| `write-keeps-other-holders` | 9 |
| `standby-reads-after-removal` | 6 |
| `lost-state-counts-as-new` | 3 |
| `save-keeps-version` | 2 |
| `version-is-saved-after-commit` | 1 |

## Two observations that are not bugs

- **A restored VM held its volume after a concurrent `detach --force` had exited 0.** The command had committed first. The volume had no holder then, so it drew no
  version, and a trusted gateway needs no grant. In 160 such races on both front ends, all 77 guests that ran before the command returned were fenced.
  Of the others, a confined gateway refused all 36, and a trusted one served 45 and fenced 2.
- **`cont` of a fenced NBD VM fails with "File too large".** The gateway gives a fenced VM's reconnect a size just below 2^63, so that a new disk fails to open while
  an existing one only waits. `cont` after a save or a migration reads the size again, and QEMU rejects it.

## Details as of release 0.4

### Attachments

**A volume belongs to one VM at a time.** When a VM first uses the disk, the replicas record its gateway and its
process as a *holder* of the volume. Until that *attachment* ends, every other VM and NBD client is refused, on the
same host too, and so are `volume delete`, `export` and `set --read-only`. The exceptions are a
migration's destination, and readers.

| Event | The attachment |
|---|---|
| QEMU exits or is killed, also after a save | Ends. |
| The disk is unplugged: `device_del` on vhost-user, `blockdev-del` on NBD | Ends. If QEMU is disconnected at that time, it ends with the process. |
| A connection drops, the gateway stops, or the host is cut off or dead | Stays, for any length of time. |
| The gateway starts | Ends if the process is gone or the host has rebooted. Otherwise stays. |
| Another process of the same guest writes, as after a migration | Passes to that process. |
| `volume takeover` or `volume detach --force` | Ends. The VM is *fenced*, and never gets the volume back. |

`walbd volume info` shows the holders and the VMs that wait. A waiting VM fails `walbd status --check` and fires
an alert. `status` also lists a VM that has not reconnected. QEMU's NBD client reconnects only for a request,
so an idle guest appears there after a gateway restart.

```
Attachment:  host1 (VM process 4242), which has not reconnected
Waiting:     host2 (VM process 977): volume vm1 is attached by host1 (VM process 4242); ...
```

#### Plugging a disk again

After a gateway restart or a dropped connection, a second disk of the same volume looks like the first one's
reconnect. So a disk that is unplugged afterwards attaches again only if the volume has had no other writer. Otherwise the VM needs the new
export name with `+N` that the refusal names:

```sh
walbd volume attach-args vm1 --front-end nbd --format libvirt | sed -E 's/@[0-9a-f]{16}/&+1/' >disk.xml
```

#### Which clients are VMs

The gateway identifies a VM by the process at the other end of its Unix socket, so a second QEMU with the
same arguments is another VM. The output of `attach-args` always makes a VM.

| Client | Is |
|---|---|
| vhost-user | A VM |
| NBD, with the volume's id in the export name | A VM. On TCP it is refused, because its process is unknown. |
| NBD on a Unix socket, if `/proc` shows the gateway that it runs `qemu-system-*`, `qemu-kvm` or `kvm` | A VM |
| Either, with `:NAME` after the id | A named attachment |
| Any other NBD client | A plain client, which has a volume only while it is connected |

- Run the gateway and its relay in one PID namespace, which is the VMs' or encloses it, and let them read `/proc`. Otherwise they refuse a VM
  with the arguments of `attach-args`, and take a QEMU whose NBD export name lacks the volume's id for a plain client.
- Let QEMU open the socket itself. Behind a proxy, all VMs look like one, so give each a named attachment.

#### Named attachments

A client without a usable process, such as the kernel's NBD driver or a VM behind TCP or a proxy, gets the same exclusion from a name:

```sh
walbd attachment create db0 job-17 --gateway host1    # grants db0 to host1, and prints the export name db0@ID:job-17
walbd volume uri db0 --attachment job-17              # on host1; attach-args has the option too
walbd attachment delete db0 job-17                    # fences it, also if host1 is dead
```

The attachment holds the volume until `delete`, connected or not. Both commands are idempotent, so an orchestrator can repeat them.
A name has one connection at a time, and a new one replaces the old. For a migration, create the destination's with
`--predecessor job-17`. That *successor* reads while its predecessor writes, and its own first write ends the predecessor.
Nothing checks a guest's version here: the orchestrator vouches for its state.

#### The gateway's list of VMs

The gateway keeps a file for each VM in `state_directory`, with the version of each disk. While it cannot
write there, `walbd status` says so, and it refuses new VMs.

If the files are lost, a running VM keeps the volumes that record it as a holder. Any other volume that was ever written is refused until that VM is restarted.

In two cases an attachment stays although its VM is gone. End it with `volume detach NAME --from GATEWAY --force`.

- The files were lost, and the VM exited while the gateway was down. Starting another VM on that gateway
  ends this attachment too.
- The host rebooted, and its machine id or its network cards' addresses changed. The gateway cannot tell
  that from a clone of a host that still runs.

### When a step fails

After a switchover, the source and the destination both hold the volume, and the first to write keeps it. The other must be stopped.
A cancelled or failed migration needs no cleanup.

| Event | Result | Action |
|---|---|---|
| The VM has no object | The migration fails, and the VM keeps running. A save succeeds, but its restore is refused. The destination's gateway logs why. | `walbd domain enable-vmstate`, or `--unverified` for a saved state |
| The relay was stopped, or has restarted without systemd | QEMU does not reconnect, so migrations and saves fail, and the VM keeps running. `walbd status` lists it. | `walbd domain enable-vmstate`, or `object_del walbd` and `object_add` |
| The destination has no grant | Its QEMU fails to start. | `walbd volume attach` |
| The destination's gateway or the volume's quorum is away at the switchover | The migration completes. The guest's requests wait, and the first one is checked. | None |
| The source's gateway is down at the switchover | A VM with only NBD disks migrates. Otherwise QEMU waits up to 20 s for the gateway, and then the migration fails and the VM keeps running. | Repeat it. |
| The source's gateway restarts during pre-copy, with a vhost-user disk | The migration fails, because QEMU has lost track of changed memory. The VM keeps running. | Repeat it. |
| Another client has written since the save | The restore fails and names the volume. | Boot the guest. |

QEMU reports a refusal at the source without its reason. `journalctl -u walbd-vmstate-relay` has it.

### Downtime

[The relay's entry](vmstate-relay.md) has a later measurement. In this first one, the version check added 8 to 14 ms. These are medians of the `downtime` of QEMU's `query-migrate`, with `return-path`, over 11 migrations of a writing
256 MiB guest. Each cell has three runs, alternating with the other release. QEMU 7.2 emulated the guest, and one 32-core VM ran everything on tmpfs, at a
load average of 70 to 90.

| Front end | Release 0.3, with a handover | This release |
|---|--:|--:|
| vhost-user | 20, 18 and 11 ms | 30, 32 and 24 ms |
| NBD | 13, 16 and 13 ms | 21, 26 and 25 ms |

### Limits

- [Post-copy with a vhost-user disk](post-copy.md) needs a gateway with QEMU's user and group. A source cannot resume after a post-copy switchover, so
  [a refusal at that point](bugs/post_copy_switchover_loses_guest.md) loses the guest's memory. The volume stays intact.
- A QEMU that is a plain NBD client, as on TCP, cannot migrate to a Unix socket (known issue).
- A QEMU with `-incoming` whose guest arrived without the object, and without a disk of this gateway, counts as incoming for good.
  Hot-plugging a volume into it needs `--unverified`.
- A VM can have only one `dbus-vmstate` object.
- If only the destination's QEMU has the object, the migration completes and the guest cannot write until `--unverified` admits it.
- QEMU 7.2 writes a qcow2 image's persistent bitmaps and lazy refcounts after it has taken the version. Such a disk needs `--unverified`.
  Raw disks, default qcow2 images and QEMU 10 are unaffected.

## The detailed rules, as of commit 784d5b95

The replicas keep an [ownership record](ownership-record.md) of each volume: a random *version* and a list of
*holders*. A holder is a VM process or a named attachment, and remains one without a connection. Each promise returns the
record. The writer adopts the one of the highest epoch, `ownership_policy.cc` decides how it changes, and the replicas
save the result before the epoch-start entry. So every change is an epoch, which fences a removed holder's requests.

A guest's *state* is an attachment id and the version that the guest last used. The gateway saves it, and QEMU carries it
through migrations and saved states ([design](guest-versions.md)).

| Rule | |
|---|---|
| Join | A VM becomes a holder if its guest has no version or the current one, and no holder of another attachment conflicts. Only two readers do not conflict. Any holder excludes plain clients. |
| Write | A session's first write, and its first after its guest was saved or another holder joined, commits a new version and removes the other holders. The gateway saves that version beside the old one first, so a crash at any point leaves the guest current. |
| Read | A holder without the epoch reads from the replicas, and then confirms with a quorum that the record still names it. |
| Leave | A VM leaves at its exit or an unplug. A named attachment lasts until it is deleted. |
| Force | `takeover`, `detach --force` and `force-recover` remove holders and commit a new version. |

After a switchover the source and the destination are both holders, and the first to write wins. A *successor* of a
named attachment, or a VM under an unverified handover, remains a holder while its predecessor writes, and removes the
predecessor with its own first write.

The record has room for about 50 holders. Further read-only VMs read while the version is theirs, and join when there is
room. Until then they keep no writer out.

**Handover.** The layout may name a destination gateway, which gets a grant. The handover is complete when only that
gateway has holders. A plain client at the destination reads without an epoch while the source still writes, and its
first write attaches by force.

**Before format version 4** the record has its earlier fields: one writable VM, and 64 bits of version. Read-only VMs
keep writers out by their claims, and migrations and named attachments are refused. The first epoch after the format upgrade
converts the record.
