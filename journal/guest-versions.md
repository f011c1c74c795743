# A guest carries its volume's version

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
