"""An attachment outlives a VM that exits while its gateway is down, if its process file is lost.

Steps: stop the gateway, end the VM, delete the process files (not with --control), and start the
gateway. A VM on another gateway writes.
Expected: the write completes.
Actual: it waits for `detach --force`.
"""
import glob
import shutil

from vm import IS_CONTROL, Vm, VmCluster, run_main


def main():
    with VmCluster() as cluster:
        cluster.create("db0")
        vm = Vm(cluster, ["db0"])
        vm.disk.write_block(0, "A")
        cluster.stop("gateway0")
        vm.kill()
        (path,) = glob.glob(cluster.path("gateway0", "processes-*"))
        if not IS_CONTROL:
            shutil.rmtree(path)
        assert cluster.start("gateway0")
        vm = Vm(cluster, ["db0"], "gateway1")
        if vm.disk.wait_for_status(vm.disk.submit_write(1, "B"), 20) != 0:
            return "the second VM's write waited 20 s"


run_main(main)
