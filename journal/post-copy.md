# Post-copy with a vhost-user disk

## Problem

In post-copy, the destination's guest runs while its pages arrive. A missing page is a hole in the memory file that the gateway maps. A plain access fills the hole
with zeros: the guest loses that page, and a write stores zeros in the volume. QEMU therefore refused post-copy, because the gateway did not offer
`VHOST_USER_PROTOCOL_F_PAGEFAULT`.

## Options

| Option | Why not |
|---|---|
| Wait in page faults, as the protocol intends | One thread serves many volumes. A broken migration would stall all of them for good. |
| A thread for each device that faults the pages in | QEMU records a back end's page request under the back end's address, and removes it under its own. With `postcopy-preempt`, it then waits for that request at the end of the migration, for good. This is from its source, in which commit 96e7412cd5 of August 2026 is the fix. It was not tried. |
| Delay all requests until `POSTCOPY_END` | A connection that begins after the switchover never gets that message. |
| `mincore` as the probe | It reports every page as present unless the caller may write the file by its mode, and ignores the page cache on hugetlbfs. |
| **Probe each request's pages, and delay it until QEMU has received them** | Chosen. |

The gateway registers its mappings with a userfaultfd that has `UFFD_USER_MODE_ONLY` and `UFFD_FEATURE_SIGBUS`. That needs no privilege, and the unit's filter permits it.
`MADV_POPULATE_READ` then fails at once on a hole. An access that the probes have missed raises SIGBUS, which closes that connection and leaves the hole. No system call
other than the probe gets a guest address, because data is copied. QEMU gets a second userfaultfd, with nothing registered.

**Cost.** The gateway requests no page. A request whose buffer the guest has not touched since the switchover waits for the background transfer, and delays the later requests of its queue,
at worst until the migration ends. Outside post-copy, each descriptor costs one branch.

## A connection that begins during post-copy

QEMU forgets a back end's post-copy state at a disconnect, and sends a restarted gateway an ordinary memory table.

| Source of the fact | Why not |
|---|---|
| A flag in the process file, set at `POSTCOPY_ADVISE` | A gateway that is down at that message never sets it, and nothing clears it after a reconnect. |
| Holes in the memory file | A balloon and multifd's zero pages leave holes too, and a read into one would wait for good. |
| `um` in `/proc/PID/smaps` | Reading that file walks all of the guest's page tables. |
| **QEMU's own userfaultfd in `/proc/PID/fd`** | Chosen. It is open from the switchover until the last page, and differs from those of back ends by `UFFD_FEATURE_THREAD_ID`. |

The gateway can read that directory only if it has QEMU's user and group, and QEMU has no capabilities that it lacks. Otherwise it does not offer the feature, and QEMU refuses post-copy before the migration starts.

QEMU 10 does not ask a gateway that is down. So for a QEMU whose descriptors are hidden, the gateway reads `/proc/PID/task/*/comm`, which needs no privilege. The page fault thread starts before the guest runs, and
is joined after the last page. Its name is `postcopy/fault` in 6.2 and 7.0, `fault-default` in 7.2 to 9.0, and `mig/dst/fault` from 9.1. The names are only a fallback, because they are no stable interface, and
[optional before 11.0](bugs/hidden_post_copy_uses_missing_page.md). A scan during which a thread exits can miss another one, so it is repeated. After eight such scans the gateway assumes post-copy until its next check.

## Not tried

Huge pages, KVM, `postcopy-preempt`, and post-copy under libvirt with a vhost-user disk: an unprivileged QEMU 7.2 needs the host-wide `vm.unprivileged_userfaultfd`.
[Some outages at the switchover](bugs/post_copy_switchover_loses_guest.md) still lose the guest's memory, and
[a crash of the gateway](bugs/gateway_crash_pauses_post_copy.md) can pause the migration.
