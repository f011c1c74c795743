"""After a gateway restart during a pause, QEMU 7.2 ignores the next restart.

Steps: pause the VM (not with --control), restart the gateway, and resume. Restart the gateway
again, and write.
Expected: the write completes.
Actual: it waits until `stop` and `cont`.
"""
import time

from vm import IS_CONTROL, Vm, VmCluster, run_main


def main():
    with VmCluster(gateways=1) as cluster:
        cluster.create("db0")
        vm = Vm(cluster, ["db0"])
        vm.disk.write_block(0, "A")
        if not IS_CONTROL:
            vm.execute("stop")
        for _ in range(2):
            cluster.stop("gateway0")
            assert cluster.start("gateway0")
            time.sleep(4)
            if vm.execute("query-status")["status"] == "paused":
                vm.execute("cont")
            if vm.disk.wait_for_status(vm.disk.submit_write(1, "B"), 20) != 0:
                return "the write waited 20 s"


run_main(main)
