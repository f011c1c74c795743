# A refused vhost-user disk blocked QEMU and libvirtd

Status: fixed

Found by models that tested libvirt hosts and virtual machines (`ungranted_disk_blocks_qemu` and `fenced_qemu_cannot_exit`).
QEMU waited without end for the size of an ungranted volume, or for the stop of a fenced queue.

Only a missing volume closed a connection whose message waited. A denial now does too, so QEMU fails the start or the hot plug, or completes the stop.

Cost: a VM that starts before its grant fails instead of waiting.

Test: `tests/cluster/test_vm_refusals.py`.
