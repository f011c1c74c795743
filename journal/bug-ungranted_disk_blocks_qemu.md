# A refused vhost-user disk blocked QEMU and libvirtd

Status: fixed

Found by models that tested libvirt hosts and virtual machines (`ungranted_disk_blocks_qemu`, `fenced_qemu_cannot_exit`, and the case without a grant of
`hot_plug_freezes_guest`). QEMU waited without end for the size of an ungranted volume, or for the stop of a fenced queue.

Only a missing volume closed a connection whose message waited. A denial now does too, so QEMU fails the start or the hot plug, or completes the stop.

Cost: a VM that starts before its grant fails instead of waiting for it. A start or a hot plug still waits while etcd is unreachable.

Tests: `tests/cluster/test_vm_refusals.py`.
