"""`device_del` does not end the attachment if the gateway restarted after the guest released the
disk.

Steps:
 1. A vhost-user VM writes a block. Its guest unbinds the driver, which resets the device.
 2. The gateway restarts, and QEMU reconnects. --control leaves this step out.
 3. `device_del` removes the disk.
 4. Another VM starts with the volume and writes.

Expected: the unplug of a connected disk ends the attachment, and the second VM gets the volume.
Actual: the attachment stays until `chardev-remove` or QEMU's exit, and the second VM waits.

It uses QEMU 10.0. Options: --control.
"""
import time

from vm import IS_CONTROL, Vm, VmCluster, run_main


def main():
    with VmCluster(qemu_version="10") as cluster:
        cluster.create("db0")
        first = Vm(cluster, ["db0"])
        first.disk.write_block(0, "A")
        first.disk.reset_device()
        if not IS_CONTROL:
            cluster.stop("gateway0")
            cluster.start("gateway0")
        time.sleep(3)
        first.disk.eject_device("walbd-db0")
        second = Vm(cluster, ["db0"])
        status = second.disk.wait_for_status(second.disk.submit_write(0, "B"), 15)
        cluster.print_attachment("db0")
        if status != 0:
            return "the volume is still attached to the first VM 15 s after its unplug"


run_main(main)
