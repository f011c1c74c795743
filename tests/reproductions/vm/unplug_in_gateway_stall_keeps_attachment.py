"""The gateway does not run between a vhost-user `device_del` and libvirt's `chardev-remove`.

`--control` omits the pause.
"""
import signal
import time

from harness import note, wait_for
from vm import IS_CONTROL, Vm, run_main
from vm_operations import create_cluster, create_volume, get_attachment_text, wait_until_detached


def main():
    with create_cluster(qemu_version="10") as cluster:
        create_volume(cluster, "data")
        vm = Vm(cluster, ["data"])
        vm.disk.write_block(0, "a")
        vm.disk.reset_device()  # The guest's driver stops the queue before it ejects the device.
        start_time = time.monotonic()
        if not IS_CONTROL:
            cluster.signal(signal.SIGSTOP, "gateway0")
        vm.disk.eject_device("walbd-data")
        time.sleep(0.2 if IS_CONTROL else 0.02)
        assert wait_for(
            lambda: "return" in vm.try_execute("chardev-remove", id="walbd-data"), 10, 0.005
        )
        cluster.signal(signal.SIGCONT, "gateway0")
        note(f"the unplug took {(time.monotonic() - start_time) * 1000:.0f} ms")
        if not wait_until_detached(cluster, "data", 30):
            return f"30 s after the unplug: {get_attachment_text(cluster, 'data')}"


run_main(main)
