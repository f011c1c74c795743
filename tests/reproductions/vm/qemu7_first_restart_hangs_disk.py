"""On QEMU 7.2, a single gateway restart across a device start hangs a vhost-user disk.

Steps:
 1. A running guest resets its disk, as it does between the firmware and the kernel of a reboot.
 2. The gateway stops. The guest starts its driver. The gateway starts. (--control has no restart.)
 3. The guest writes a block.
With --migration, a destination's gateway is instead down while the migration completes.

Expected: the write completes. docs/vhost-user.md#limits-in-qemu excepts only later restarts, of a
guest that was paused or migrating, and says that after the first "the guest resumes normally".
Actual: the write waits until the operator sends `stop` and `cont`.

Options: --migration, --control.
"""
import time

from vm import IS_CONTROL, Vm, VmCluster, run_main, sys


def main():
    with VmCluster() as cluster:
        cluster.create("db0")
        vm, gateway = Vm(cluster, ["db0"]), "gateway0"
        vm.disk.write_block(0, "A")
        source = None
        if "--migration" in sys.argv:
            source, vm, gateway = vm, Vm(cluster, ["db0"], "gateway1", is_incoming=True), "gateway1"
        else:
            vm.disk.reset_device()
        time.sleep(1)
        if not IS_CONTROL:
            cluster.stop(gateway)
        if source:
            source.migrate_to(vm)
            source.quit()
        else:
            vm.disk.start_driver()
        if not IS_CONTROL:
            cluster.start(gateway)
        request = vm.disk.submit_write(1, "B")
        if vm.disk.wait_for_status(request, 20) != 0:
            cluster.print_attachment("db0")
            vm.execute("stop")
            vm.execute("cont")
            return (
                "the write waited 20 s; after `stop` and `cont` its status is"
                f" {vm.disk.wait_for_status(request, 10)}"
            )


run_main(main)
