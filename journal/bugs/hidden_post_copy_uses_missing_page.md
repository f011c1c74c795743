# A gateway that has missed a post-copy uses missing pages

Status: open

Found by reading, and then reproduced. By reading, release 0.3 has it for every QEMU.

**Symptom.** A vhost-user request stores zeros in the volume in place of a page that has not arrived, and the guest loses that page. All of this must hold:

1. `/proc` hides the destination QEMU's file descriptors from its gateway, as when QEMU runs as root or in another group.
2. That gateway goes down after QEMU has started, and is down when `postcopy-ram` is enabled, at the migration's start and at its switchover.
3. It returns before the migration has completed.

**Cause.** Such a gateway [does not offer post-copy](../post-copy.md), but QEMU 10 asks only the back ends that are connected. It tells a later connection nothing,
and the gateway has no other source.

**Why it is open.** A gateway could refuse every hidden QEMU that reconnects after a migration, but that would stop the disks of guests that arrived by pre-copy.

**What to do.** Run the gateway with QEMU's user and group, or do not use post-copy.

**Test.** `test_gateway_that_has_missed_a_hidden_post_copy_uses_no_missing_page` in `tests/cluster/test_vm_post_copy.py`, which is expected to fail.
