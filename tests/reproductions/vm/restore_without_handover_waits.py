"""A vhost-user VM that is restored without a handover never gets its disk.

Steps: save a VM, end its QEMU, restore it and read. --control starts a handover first. Nothing
writes the volume in between.
Expected: the read completes, as in release 0.1.
Actual: it waits, and no command admits the running VM.
"""
from vm import IS_CONTROL, Vm, VmCluster, run_main


def main():
    with VmCluster(gateways=1) as cluster:
        cluster.create("db0")
        vm = Vm(cluster, ["db0"])
        vm.disk.write_block(0, "A")
        vm.save_to(cluster.root + "/state")
        vm.quit()
        if IS_CONTROL:
            cluster.run_command("volume", "handover", "start", "db0", "--to", "gateway0")
        vm = Vm(cluster, ["db0"], is_incoming=True)
        vm.restore_from(cluster.root + "/state")
        if vm.disk.wait_for_status(vm.disk.submit_read(0), 15) != 0:
            return "the read waited 15 s"


run_main(main)
