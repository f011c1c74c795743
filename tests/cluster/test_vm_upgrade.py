"""VMs that an earlier release has attached or saved keep their disks through a rolling upgrade."""

import dataclasses
import os
import shutil
import signal

import pytest

from harness.attachments import split_vmstate_object
from harness.cluster import BLOCK_SIZE, NODES
from harness.upgrade import RELEASE_0_3, RELEASE_0_4, Upgrade
from harness.volume import connect

GATEWAYS = ("gateway0", "gateway1")

from_release_0_4 = pytest.mark.parametrize("old_release", [RELEASE_0_4], ids=["from_0_4"])
with_either_holder = pytest.mark.parametrize("is_named", [False, True], ids=["vm", "named"])


@pytest.fixture
def old_release():
    return RELEASE_0_3


@pytest.fixture
def upgrade(new_cluster, directory, old_release):
    if not old_release.executable.exists():
        pytest.skip("needs scripts/build-releases.sh")
    executable = directory / "walbd"  # reload_gateways replaces it.
    shutil.copy(old_release.executable, executable)
    upgrade = Upgrade(new_cluster, dataclasses.replace(old_release, executable=executable))
    with upgrade.use_old_release():
        new_cluster.configure(gateways=2)
        new_cluster.start_all()
    return upgrade


@pytest.fixture
def cluster(upgrade):
    return upgrade.cluster


def start_old_vm(upgrade, hosts, options=()):
    with upgrade.use_old_release():
        return hosts.start_vm(options=options)


def upgrade_servers(upgrade, are_gateways_first=True, check_step=lambda: None):
    others = [*NODES, "controller0"]
    for name in [*GATEWAYS, *others] if are_gateways_first else [*others, *GATEWAYS]:
        upgrade.restart_new(name)
        check_step()
    upgrade.wait_for_switch(NODES)
    upgrade.cluster.start_all()  # Starts the relays.


@pytest.mark.parametrize("are_gateways_first", [True, False])
def test_writing_vm_keeps_its_disk_and_migrates_afterwards(upgrade, hosts, are_gateways_first):
    vm = start_old_vm(upgrade, hosts)
    characters = ["a"]
    vm.write(0, "a")

    def check_step():
        assert vm.read(0) == characters[-1]
        characters.append(chr(ord(characters[-1]) + 1))
        vm.write(0, characters[-1])
        assert hosts.is_plain_client_refused("--gateway", "gateway1")

    upgrade_servers(upgrade, are_gateways_first, check_step)
    check_step()
    hosts.wait_for_attachment("gateway0", vm)

    vm.execute("object-add", **split_vmstate_object(hosts.get_arguments())[1])
    destination = hosts.migrate_vm(vm)
    destination.write(1, "z")
    assert destination.read(0) == characters[-1]
    vm.execute("cont")
    hosts.assert_fenced(vm)


@pytest.mark.parametrize("state", ["idle", "paused", "read_only"])
def test_vm_without_requests_keeps_its_disk(upgrade, hosts, state):
    with connect(hosts.get_uri()) as handle:
        handle.pwrite(b"a" * BLOCK_SIZE, 0)
    vm = start_old_vm(upgrade, hosts, ["--read-only"] if state == "read_only" else [])
    assert vm.read(0) == "a"
    if state == "paused":
        vm.execute("stop")
    upgrade_servers(upgrade)
    upgrade.cluster.wait_until(vm.is_connected, "QEMU has reconnected")
    if state != "read_only":
        assert hosts.is_plain_client_refused("--gateway", "gateway1")
    vm.execute("cont")
    assert vm.read(0) == "a"
    hosts.wait_for_holders(vm)


@pytest.mark.parametrize("has_other_writer", [False, True])
def test_vm_that_was_fenced_before_the_upgrade_stays_fenced(upgrade, hosts, has_other_writer):
    vm = start_old_vm(upgrade, hosts)
    vm.write(0, "a")
    upgrade.run_old("volume", "detach", hosts.volume.name, "--force")
    if has_other_writer:
        with connect(hosts.get_uri()) as handle:
            handle.pwrite(b"b" * BLOCK_SIZE, 0)
    upgrade_servers(upgrade)
    hosts.assert_fenced(vm, reason="stop the VM")
    assert hosts.read_block(0) == ("b" if has_other_writer else "a")


def reload_gateways(upgrade):
    """Replaces the executable, as a package upgrade does, and restarts each gateway in place."""
    cluster = upgrade.cluster
    upgrade.old_release.executable.unlink()
    upgrade.old_release.executable.symlink_to(cluster.executable)
    for name in GATEWAYS:
        os.kill(cluster.get_pid(name), signal.SIGUSR2)
        cluster.wait_until(lambda: cluster.read_log(name).count("is ready") == 2,
                           f"{name} has restarted in place")
        assert cluster.executable.samefile(f"/proc/{cluster.get_pid(name)}/exe")


def create_disk_options(hosts, is_named, gateway, *create_options):
    """With `is_named`, creates an attachment with the name of `gateway`."""
    if not is_named:
        return []
    hosts.cluster.run("attachment", "create", hosts.volume.name, gateway, "--gateway", gateway,
                      *create_options)
    return ["--attachment", gateway]


def start_writer(hosts, is_named):
    """Returns a VM on gateway0 that has written "a" to block 0, and the options of its disk."""
    options = create_disk_options(hosts, is_named, "gateway0")
    vm = hosts.start_vm(options=options)
    vm.write(0, "a")
    return vm, options


def migrate_to_gateway1(hosts, source, is_named):
    """Returns the destination, which has written "b" to block 1, and the options of its disk."""
    options = create_disk_options(hosts, is_named, "gateway1", "--predecessor", "gateway0")
    destination = hosts.migrate_vm(source, options=options)
    source.kill()
    destination.write(1, "b")
    assert destination.read(0) == "a"
    return destination, options


@from_release_0_4
@with_either_holder
@pytest.mark.parametrize("method", ["restart", "reload"])
def test_vm_keeps_its_disk_and_is_checked_after_the_upgrade_of_its_gateway(
        upgrade, hosts, is_named, method):
    with upgrade.use_old_release():
        vm, _ = start_writer(hosts, is_named)
    if method == "restart":
        upgrade.restart_new(*GATEWAYS)
    else:
        reload_gateways(upgrade)
    vm.write(2, "c")
    if method == "reload":
        log = upgrade.cluster.read_log("gateway0")
        assert "resuming 1 connections" in log and "closing" not in log
    assert hosts.is_plain_client_refused("--gateway", "gateway1")

    vm, options = migrate_to_gateway1(hosts, vm, is_named)
    path = hosts.save_vm(vm)
    vm.execute("cont")
    vm.write(2, "d")
    vm.kill()
    if not is_named:
        hosts.wait_until_free()
    hosts.assert_restore_is_refused(path, "gateway1", options=options)


@from_release_0_4
@with_either_holder
def test_guest_that_was_saved_before_the_upgrade_is_restored(upgrade, hosts, is_named):
    with upgrade.use_old_release():
        vm, options = start_writer(hosts, is_named)
        path = hosts.save_vm(vm)
        vm.kill()
    if not is_named:
        hosts.wait_until_free()
    upgrade.restart_new(*GATEWAYS, *NODES, "controller0")
    vm = hosts.restore_vm(path, options=options)
    vm.write(1, "b")
    assert vm.read(0) == "a"


@from_release_0_4
@with_either_holder
@pytest.mark.parametrize("new_gateway", GATEWAYS)
def test_vm_migrates_between_releases(upgrade, hosts, is_named, new_gateway):
    upgrade.restart_new(new_gateway)
    migrate_to_gateway1(hosts, start_writer(hosts, is_named)[0], is_named)


@from_release_0_4
@with_either_holder
def test_vm_migrates_after_the_downgrade_of_its_gateway(upgrade, hosts, is_named):
    upgrade.restart_new(*GATEWAYS)
    vm, _ = start_writer(hosts, is_named)
    upgrade.cluster.stop("gateway0")
    upgrade.start_old("gateway0")
    vm.write(2, "c")
    migrate_to_gateway1(hosts, vm, is_named)
