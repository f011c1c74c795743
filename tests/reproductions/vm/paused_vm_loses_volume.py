"""A paused VM whose vhost-user socket stays closed for over 3 s loses its volume.

Steps: pause the VM, close its socket with `yank` (not with --control), and suspend QEMU for 8 s.
Expected: the volume stays attached to it.
Actual: the gateway takes that for an unplug, and frees the volume.
"""
import json
import signal
import time

from vm import IS_CONTROL, Vm, VmCluster, run_main


def main():
    with VmCluster(qemu_version="10") as cluster:
        cluster.create("db0")
        vm = Vm(cluster, ["db0"])
        vm.disk.write_block(0, "A")
        vm.execute("stop")
        if not IS_CONTROL:
            vm.execute("yank", instances=[{"type": "chardev", "id": "walbd-db0"}])
        vm.process.send_signal(signal.SIGSTOP)
        time.sleep(8)
        if not json.loads(cluster.cli("volume", "info", "db0", "--json", check=True).stdout)[
            "owner"
        ]:
            return "the volume has no owner"


run_main(main)
