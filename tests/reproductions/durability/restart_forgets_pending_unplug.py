"""A gateway restart forgets an unplug whose release is still pending.

Steps:
 1. A VM writes a block. etcd is stopped.
 2. The connected disk is unplugged, and the gateway logs that. It cannot end the attachment without
    etcd.
 3. The gateway is stopped cleanly. etcd and the gateway are started. --control leaves the gateway
    running.
 4. Another VM starts with the volume and writes.

Expected: the unplug of a connected disk ends the attachment, and the second VM gets the volume.
Actual: the volume stays attached to the first VM, which has no such disk, and the second VM waits.
The first VM uses NBD, or vhost-user with `--front-end vhost-user`.
"""
import time

from harness import note, wait_for
from vm import IS_CONTROL, Vm, VmCluster, get_option, run_main


def main():
    with VmCluster(gateways=1, qemu_version="10") as cluster:
        cluster.create("db0")
        front_end = get_option("--front-end", "nbd")
        first = Vm(cluster, ["db0"], front_end=front_end)
        first.disk.write_block(0, "A")
        cluster.stop("etcd0")
        first.disk.eject_device("walbd-db0")
        for node in first.execute("query-named-block-nodes"):
            assert wait_for(
                lambda: "return"
                in first.try_execute("blockdev-del", **{"node-name": node["node-name"]}),
                10,
            )
        assert wait_for(lambda: "has unplugged the disk" in cluster.log("gateway0", 50), 15)
        time.sleep(2)
        if not IS_CONTROL:
            cluster.stop("gateway0")
        assert cluster.start("etcd0")
        assert IS_CONTROL or cluster.start("gateway0")
        time.sleep(3)
        second = Vm(cluster, ["db0"])
        status = second.disk.wait_for_status(second.disk.submit_write(0, "B"), 40)
        cluster.print_attachment("db0")
        if status != 0:
            note("log of gateway0:\n" + cluster.log("gateway0", 10))
            return "the volume is still attached to the first VM 40 s after etcd returned"


run_main(main)
