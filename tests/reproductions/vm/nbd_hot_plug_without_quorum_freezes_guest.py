"""The hot plug of an NBD volume without a quorum stops the whole guest until the quorum returns.

`--control` plugs the volume on vhost-user, where only its own requests wait.
"""
import signal
import threading
import time

from harness import note, within
from linux_guest import LinuxGuest, build_initramfs
from vm import IS_CONTROL, run_main
from vm_operations import create_cluster, create_volume, run_monitor_command

STALL_TIMEOUT_SECONDS = 50


def main():
    with create_cluster() as cluster:
        build_initramfs(cluster)
        for volume in ("root", "data"):
            create_volume(cluster, volume)
        guest = LinuxGuest(cluster, [("root", "nbd", ())], "gateway0", cpu_count=1)
        guest.wait_for_boot()
        _, backend, _, device = cluster.get_disk_arguments(
            "data", "gateway0", "vhost-user" if IS_CONTROL else "nbd"
        )

        def plug_disk():
            commands = [
                f"chardev-add {backend}" if IS_CONTROL else f"drive_add -n 0 {backend}",
                f"device_add {device}",
            ]
            within(300, lambda: [run_monitor_command(guest, command) for command in commands])

        cluster.signal(signal.SIGSTOP, "node0", "node1")
        threading.Thread(target=plug_disk, daemon=True).start()
        time.sleep(2)
        start_time = time.monotonic()
        reply = within(STALL_TIMEOUT_SECONDS, lambda: guest.run_script("echo alive"))
        note(f"the guest's shell answered {reply!r} after {time.monotonic() - start_time:.0f} s")
        if not isinstance(reply, str):
            return (
                f"a guest command that uses no disk has no answer after {STALL_TIMEOUT_SECONDS} s"
            )


run_main(main)
