"""VMs that release 0.3 has attached keep their disks through a rolling upgrade."""

import pytest

from harness.attachments import split_vmstate_object
from harness.cluster import BLOCK_SIZE, NODES
from harness.upgrade import RELEASE_0_3, Upgrade
from harness.volume import connect

GATEWAYS = ("gateway0", "gateway1")


@pytest.fixture
def upgrade(new_cluster):
    if not RELEASE_0_3.executable.exists():
        pytest.skip("needs scripts/build-releases.sh")
    upgrade = Upgrade(new_cluster, RELEASE_0_3)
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
