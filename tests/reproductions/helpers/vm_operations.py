"""Operator actions on the scripted VMs of vm.py."""
import json
import os
import re
import signal

from harness import BLOCK, wait_for
from vm import VmCluster


def create_cluster(**options):
    return VmCluster(**{"journal": "16M", "tmpfs_size": "2G", **options})


def create_volume(cluster, name, size="16M"):
    """Grants the volume to every gateway, so that `--confined` works too."""
    cluster.create(name, size)
    for gateway in sorted(
        entry for entry in os.listdir(cluster.dir) if entry.startswith("gateway")
    ):
        cluster.cli("volume", "grant", name, "--to", gateway, check=True)


def get_attachment_text(cluster, volume):
    """Returns the `Attachment:` and `Waiting:` lines of `volume info`."""
    lines = cluster.cli("volume", "info", volume).text.splitlines()
    return " | ".join(
        " ".join(line.split()) for line in lines if line.startswith(("Attachment", "Waiting"))
    )


def is_attached_to_vm(cluster, volume):
    return "VM process" in get_attachment_text(cluster, volume).partition("Waiting")[0]


def wait_until_detached(cluster, volume, timeout=20):
    return wait_for(lambda: not is_attached_to_vm(cluster, volume), timeout, 0.1)


def write_with_plain_client(cluster, volume, block, character, gateway="gateway0"):
    handle = cluster.connect(volume, gateway)
    handle.pwrite(character.encode() * BLOCK, block * BLOCK)
    handle.shutdown()


def restart_gateway(cluster, gateway):
    cluster.stop(gateway)
    assert cluster.start(gateway)


def count_log_lines(cluster, name, text):
    return open(cluster.path(name, "log")).read().count(text)


def reload_gateway(cluster, gateway):
    """Restarts the gateway in place, and waits until it has resumed its connections."""
    resume_count = count_log_lines(cluster, gateway, "resuming")
    cluster.signal(signal.SIGUSR2, gateway)
    assert wait_for(lambda: count_log_lines(cluster, gateway, "resuming") > resume_count, 30, 0.02)


def enable_return_path(*vms):
    for vm in vms:
        vm.execute(
            "migrate-set-capabilities", capabilities=[{"capability": "return-path", "state": True}]
        )


def wait_for_migration_end(vm, timeout=90):
    """Returns the final status, or None after `timeout` seconds."""
    statuses = []

    def has_ended():
        statuses.append(vm.execute("query-migrate").get("status"))
        return statuses[-1] in ("completed", "failed", "cancelled")

    return statuses[-1] if wait_for(has_ended, timeout, 0.01) else None


def migrate_vm(source, destination):
    """Returns the final status of the migration at the source."""
    enable_return_path(source, destination)
    source.start_migration(destination)
    status = wait_for_migration_end(source)
    if status == "completed":
        destination.wait_for_migration()
    return status


def restore_vm(vm, path):
    """Returns None, or QEMU's error output if the restore has failed."""
    try:
        vm.restore_from(path)
    except (RuntimeError, OSError):
        return " ".join(vm.read_log().split())[:600]
    return None


def run_monitor_command(vm, command):
    return vm.execute("human-monitor-command", **{"command-line": command}).strip()


def unplug_disk(vm, disk, volume, front_end):
    """Removes the device and its back end, in the order of `virsh detach-device`."""
    disk.reset_device()
    disk.eject_device(f"walbd-{volume}")
    if front_end == "vhost-user":
        vm.execute("query-status")
        return
    for node in vm.execute("query-named-block-nodes"):
        if node["drv"] == "nbd" and f"/{volume}@" in node["file"] + json.dumps(node["image"]):
            arguments = {"node-name": node["node-name"]}
            assert wait_for(
                lambda: "return" in vm.try_execute("blockdev-del", **arguments), 10, 0.02
            )


def try_write(disk, block, character, timeout=10):
    """Returns the virtio status (0 is OK), or None if the request still waits after `timeout`."""
    return disk.wait_for_status(disk.submit_write(block, character), timeout)


def try_read(disk, block, timeout=10):
    """Returns the block's first character, "IOERR", or None if the request still waits."""
    head = disk.submit_read(block)
    status = disk.wait_for_status(head, timeout)
    return chr(disk.get_buffer(head)[0]) if status == 0 else status and "IOERR"


def disable_nbd_reconnect(cluster, volume, gateway):
    """Omits `reconnect-delay` from the volume's NBD arguments, as libvirt before 9.2 does."""
    arguments = cluster.get_disk_arguments(volume, gateway, "nbd")
    cluster.cached_arguments[(volume, gateway, "nbd", ())] = [
        re.sub(r",reconnect-delay=\d+", "", word) for word in arguments
    ]


def add_vmstate_object(vm, volume, gateway):
    """Adds the dbus-vmstate object to a running VM, as `walbd domain enable-vmstate` does."""
    _, definition = vm.cluster.get_disk_arguments(volume, gateway, "nbd", "--vmstate")
    assert run_monitor_command(vm, "object_add " + definition) == ""
