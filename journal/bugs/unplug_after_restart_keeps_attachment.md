# Unplugging a disk that never started keeps its attachment

Status: partly fixed

Found by a model that tested virtual machines.

**Symptom.** A vhost-user disk stays attached after an unplug if its queues have not run since a gateway
restart. The volume stays attached until the character device is removed or the VM exits.

**Cause.** `PollUnplug` requires a queue that has stopped on this connection.

**Fix.** A closed back-end channel also counts if no queue has run, once the socket has stayed open for 3 s. The delay excludes a
failed handshake, after which QEMU closes both.

That did not help on QEMU 7.2, which [reconnects a stopped device](qemu7_first_restart_hangs_disk.md) without a handshake. Its unplug sends nothing.

**Test.** `test_unplug_ends_the_attachment_if_no_queue_has_run_since_a_restart` in `tests/cluster/test_vm_hot_plug.py`, which is
expected to fail on QEMU 7.2.
