"""Changes to the disk of a VM that arrived by a migration or a restore."""

import contextlib

import pytest

from harness.guest import Guest, build_initramfs, get_attach_arguments
from harness.processes import TIMEOUT_SECONDS, wait_until
from harness.scripted_vm import BLOCKED_SECONDS

pytestmark = pytest.mark.cluster_options(gateways=2)


@pytest.mark.parametrize("front_end,options", [("vhost-user", []), ("nbd", ["--read-only"])],
                         ids=["vhost-user", "read_only"])
@pytest.mark.parametrize("is_migrated", [False, True])
def test_unplugged_volume_returns_as_a_writable_nbd_disk(hosts, directory, options, is_migrated):
    vm = hosts.start_vm("gateway1" if is_migrated else "gateway0", options)
    vm.read(0)
    if is_migrated:
        source, uri = vm, f"unix:{directory}/migration"
        hosts.run_volume("handover", "start", "--to", "gateway0")
        vm = hosts.start_vm("gateway0", options, ["-incoming", uri])
        source.migrate_to(vm, uri)
        vm.read(0)
        source.kill()
        hosts.run_volume("handover", "end")
        vm.read(0)
    vm.unplug()
    hosts.wait_until_free()
    hosts.front_end = "nbd"
    path, export_name = hosts.get_nbd_export()
    errors = [vm.add_nbd_node(f"disk{index}", path, export_name + suffix)
              for index, suffix in enumerate(["", "+1"])]
    assert None in errors


@pytest.mark.parametrize("qemu_version", [10, pytest.param(7, marks=pytest.mark.xfail(
    raises=AssertionError, strict=False, reason="no configuration interrupt"))], indirect=True)
def test_restored_guest_sees_growth(cluster, volume, directory, qemu_version):
    initramfs = build_initramfs(directory)
    arguments = get_attach_arguments(cluster, volume.name, "vhost-user")
    with contextlib.closing(Guest(directory, initramfs, arguments)) as guest:
        guest.wait_for_boot()
        guest.execute("stop")
        guest.execute("migrate-set-parameters", **{"max-bandwidth": 1 << 40})
        guest.execute("migrate", uri=f"exec:cat >{directory}/new; mv {directory}/new {directory}/s")
        cluster.wait_until((directory / "s").exists, "the guest is saved")
    cluster.run("volume", "resize", volume.name, "--size", 2 * volume.size)
    cluster.wait_until(lambda: volume.get_info()["owner"] is None, "the volume is free")
    cluster.run("volume", "handover", "start", volume.name, "--to", "gateway0")
    arguments += ["-incoming", f"exec:cat {directory}/s"]
    with contextlib.closing(Guest(directory, initramfs, arguments)) as guest:
        cluster.wait_until(lambda: guest.execute("query-status")["status"] == "paused",
                           "the guest is restored")
        guest.execute("cont")
        guest.run("dd if=/dev/zero of=/dev/vda count=1 oflag=direct")
        wait_until(lambda: int(guest.run("cat /sys/block/vda/size")) * 512 == 2 * volume.size,
                   "the guest has the new size",
                   timeout_seconds=BLOCKED_SECONDS if qemu_version == 7 else TIMEOUT_SECONDS)
