"""A gateway reload during a lost quorum closes an NBD connection, and the guest gets an I/O error.

The disk has no `reconnect-delay`, as under libvirt before 9.2, for which the manual recommends the
reload. One disk has a waiting write. Another is idle, and is closed by a second reload.
`--control` reloads after the quorum has returned.
"""
import signal
import time

from vm import IS_CONTROL, Vm, run_main
from vm_operations import (
    create_cluster,
    create_volume,
    disable_nbd_reconnect,
    reload_gateway,
    try_write,
)


def main():
    with create_cluster() as cluster:
        for volume in ("busy", "idle"):
            create_volume(cluster, volume)
            disable_nbd_reconnect(cluster, volume, "gateway0")
        busy_disk, idle_disk = Vm(cluster, ["busy", "idle"], front_end="nbd").disks
        busy_disk.write_block(0, "a")
        idle_disk.write_block(0, "a")
        cluster.signal(signal.SIGSTOP, "node0", "node1")
        request = busy_disk.submit_write(0, "b")
        time.sleep(1)
        if IS_CONTROL:
            cluster.signal(signal.SIGCONT, "node0", "node1")
            assert busy_disk.wait_for_status(request) == 0
        for _ in range(2):
            reload_gateway(cluster, "gateway0")
            time.sleep(2)
        cluster.signal(signal.SIGCONT, "node0", "node1")
        statuses = busy_disk.wait_for_status(request), try_write(idle_disk, 0, "b", 20)
        if statuses != (0, 0):
            return (
                "the busy disk's write has status {}, and the idle disk's {} (1 is IOERR)".format(
                    *statuses
                )
            )


run_main(main)
