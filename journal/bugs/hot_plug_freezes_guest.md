# A vhost-user hot plug froze the guest while etcd was unreachable

Status: fixed

Found by a model that tested libvirt hosts. `virsh attach-device` stopped the guest and QEMU's monitor until etcd returned.

QEMU waits for the reply to `GET_CONFIG` with its global lock held, and the gateway needs etcd for the volume's size. It now closes
the connection after 3 s without the size. A reconnect does not ask for the size, so running disks are not affected.

Cost: QEMU connects four times, so the guest still stops for up to 16 s. A VM that starts without etcd fails instead of waiting.

Test: `test_new_device_fails_without_etcd` in `tests/cluster/test_vm_start.py`.
