"""A vhost-user QEMU that was fenced with requests in flight hangs when it is told to exit.

Steps:
 1. A VM has writes in flight (they wait for a rate limit). --control lets them complete first.
 2. `volume takeover db0 --to gateway1`. The guest submits one more write.
 3. As the manual says ("Stop the VM"), QEMU gets SIGTERM.

Expected (docs/virtual-machines.md#what-the-guest-sees): QEMU exits.
Actual: the gateway never answers GET_VRING_BASE, so QEMU's main loop blocks until SIGKILL.

Options: --qemu 7|10, --control.
"""
import time

from vm import IS_CONTROL, Vm, VmCluster, run_main, wait_for


def main():
    with VmCluster() as cluster:
        cluster.create("db0", "64M", "--iops", 10)
        vm = Vm(cluster, ["db0"])
        vm.disk.write_block(0, "A")
        requests = [vm.disk.submit_write(block, "B") for block in range(50)]
        if IS_CONTROL:
            assert vm.disk.wait_for_status(requests[-1]) == 0
        cluster.run_command("volume", "takeover", "db0", "--to", "gateway1", "--yes")
        time.sleep(4)
        vm.disk.submit_write(0, "C")
        vm.process.terminate()
        if not wait_for(lambda: vm.process.poll() is not None, 30):
            return "QEMU has not exited 30 s after SIGTERM"


run_main(main)
