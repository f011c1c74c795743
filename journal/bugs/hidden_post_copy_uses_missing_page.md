# A gateway that has missed a post-copy uses missing pages

Status: open

It is fixed for a QEMU whose thread names the gateway can read. By reading, release 0.3 has it for every QEMU.

**Symptom.** A vhost-user request stores zeros in the volume in place of a page that has not arrived, and the guest loses that page. The migration pauses when the page arrives. All of this must hold:

1. `/proc` hides the destination QEMU's file descriptors from its gateway, as when QEMU runs as root or in another group.
2. That gateway goes down after QEMU has started, and is down when `postcopy-ram` is enabled, at the migration's start and at its switchover.
3. It returns before the migration has completed.
4. QEMU is older than 11.0 and lacks `-name debug-threads=on`, which libvirt and `attach-args --memory` add. Or `/proc` hides the whole process, as with `hidepid` or from another PID namespace.

**Cause.** Such a gateway [does not offer post-copy](../post-copy.md), but QEMU 10 asks only the back ends that are connected. It tells a later connection nothing.
The gateway then looks for QEMU's page fault thread by its name, and has no other source.

**Why it is open.** These options were rejected by reading:

| Option | Why not |
|---|---|
| The relay looks for the userfaultfd at `Load` | Its user is `walbd`, not QEMU's. It would need `CAP_SYS_PTRACE`, and every local user can send it messages. |
| Delay requests that touch holes until `POSTCOPY_END` | No message follows a pre-copy, and a balloon or multifd's zero pages leave holes. Such a request would never complete. |
| The relay refuses `Load` while the gateway is down | In post-copy, that [loses the guest's memory](post_copy_switchover_loses_guest.md). |
| Refuse every such QEMU that reconnects after a migration | That would stop the disks of guests that arrived by pre-copy. |

**What to do.** Run the gateway with QEMU's user and group. Or start QEMU with `-name debug-threads=on`, where the gateway can see its process.

**Test.** `test_gateway_that_has_missed_a_hidden_post_copy_uses_no_missing_page` in `tests/cluster/test_vm_post_copy.py`, whose case without thread names is expected to fail.
