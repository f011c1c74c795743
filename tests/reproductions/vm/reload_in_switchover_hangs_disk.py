"""On QEMU 7.2, a gateway reload in a migration's switchover hangs the source's vhost-user disk.

With --control, the reload precedes the migration.
"""
import time

from harness import note, wait_for
from linux_guest import LinuxGuest, build_initramfs
from vm import IS_CONTROL, VmCluster, run_main
from vm_operations import reload_gateway

VOLUME_NAMES = ["db0"]


def has_progress(guest):
    """Returns whether every thread of guest_load completes a request within 15 s."""

    def read_counters():
        return [int(word) for word in guest.run_script("cat /tmp/counters").split()[1:]]

    time.sleep(0.5)
    previous = read_counters()
    return bool(wait_for(lambda: all(new > old for new, old in zip(read_counters(), previous)), 15))


def check_guest(source, destination):
    """Returns a description of the violation, or None."""
    assert wait_for(
        lambda: source.execute("query-migrate")["status"] in ("failed", "completed"), 30
    )
    status = source.execute("query-migrate")["status"]
    note("the migration has status", status)
    guest = source if status == "failed" else destination
    if has_progress(guest):
        return None
    note("QEMU's log:", guest.read_log()[-900:])
    guest.execute("stop")
    guest.execute("cont")
    outcome = "ends" if has_progress(guest) else "does not end"
    return f"the guest's requests hang after the reload; stop and cont {outcome} that"


def main():
    with VmCluster() as cluster:
        build_initramfs(cluster)
        for name in VOLUME_NAMES:
            cluster.create(name)
        disks = [(name, "vhost-user", ()) for name in VOLUME_NAMES]
        source = LinuxGuest(cluster, disks, "gateway0", cpu_count=1)
        source.wait_for_boot()
        source.run_script(
            "guest_load /dev/vd? >/dev/null 2>&1 &\n"
            "while [ ! -e /tmp/counters ]; do sleep 0.1; done"
        )
        destination = LinuxGuest(cluster, disks, "gateway1", is_incoming=True, cpu_count=1)
        if IS_CONTROL:
            reload_gateway(cluster, "gateway0")
        source.execute("migrate-set-parameters", **{"downtime-limit": 3000})
        # libvirt enables this capability too. It lets the reload meet the switchover.
        source.execute(
            "migrate-set-capabilities",
            capabilities=[{"capability": "pause-before-switchover", "state": True}],
        )
        source.start_migration(destination)
        source.wait_for_migration("pre-switchover")
        if not IS_CONTROL:
            reload_gateway(cluster, "gateway0")
        source.execute("migrate-continue", state="pre-switchover")
        try:
            return check_guest(source, destination)
        except (OSError, RuntimeError):
            time.sleep(1)
            if source.process.poll() is None:
                raise
            return f"the source's QEMU has exited with {source.process.returncode}"


run_main(main)
