"""Two VMs on gateway0 read one volume, and one of them has migrated to gateway1."""

import pytest

from harness.access import get_grants, issue_confined_gateways
from harness.attachments import REFUSAL_TIMEOUT_SECONDS
from harness.cluster import NODES
from harness.etcd import read_persistent_keys
from harness.known_issues import parametrize_trigger
from harness.processes import TIMEOUT_SECONDS

SPARE_NODE = "node3"


@pytest.fixture
def cluster(new_cluster):
    """The spare node is stopped, so that every other node gets a replica."""
    new_cluster.configure(gateways=2, nodes=len(NODES) + 1)
    issue_confined_gateways(new_cluster)
    new_cluster.start(*(name for name in new_cluster.list_processes() if name != SPARE_NODE))
    return new_cluster


@pytest.fixture
def vms(cluster, hosts):
    """The VM that has stayed, and the migrated one. The handover has ended, and is unsettled."""
    hosts.run_volume("attach", "--to", "gateway0")
    hosts.write_from_other_vm("a")
    hosts.run_volume("set", "--read-only")
    remaining_vm, source = hosts.start_vm(), hosts.start_vm()
    assert remaining_vm.read(0) == source.read(0) == "a"
    hosts.run_volume("handover", "start", "--to", "gateway1")
    migrated_vm, uri = hosts.start_destination("gateway1")
    source.migrate_to(migrated_vm, uri)
    source.kill()
    assert migrated_vm.read(0) == "a"
    cluster.wait_until(
        lambda: "read_only_vms" in read_persistent_keys(cluster)["/walbd/gateways/gateway1"],
        "gateway1 lists a read-only VM")
    hosts.run_volume("handover", "end")
    return remaining_vm, migrated_vm


def wait_for_owner(cluster, hosts, gateway):
    cluster.wait_until(lambda: hosts.volume.get_info()["owner"] == gateway,
                       f"{gateway} owns the volume")


@parametrize_trigger("is_shared", "the scheduler expects a settlement, and starts no move")
def test_drain_moves_the_replica(cluster, hosts, vms, is_shared):
    remaining_vm, migrated_vm = vms
    if not is_shared:
        remaining_vm.kill()
    cluster.start(SPARE_NODE)
    timeout_seconds = REFUSAL_TIMEOUT_SECONDS if is_shared else int(TIMEOUT_SECONDS) - 10
    cluster.run("node", "drain", NODES[0], "--wait", "--timeout", timeout_seconds)
    assert migrated_vm.read(0) == "a"


@parametrize_trigger("is_shared", "detach does not count a reader in standby")
def test_detach_from_the_migrated_vm_needs_force(cluster, hosts, vms, is_shared):
    remaining_vm, migrated_vm = vms
    if not is_shared:
        remaining_vm.kill()
        wait_for_owner(cluster, hosts, "gateway1")
    result = cluster.run("volume", "detach", hosts.volume.name, "--from", "gateway1", check=False)
    assert result.returncode == 1 and "--force" in result.stderr, result
    assert migrated_vm.read(0) == "a"


@parametrize_trigger("is_shared", "the settlement counts only the handover's own VM")
def test_later_vm_keeps_its_grant_when_the_migrated_vm_exits(cluster, hosts, vms, is_shared):
    def wait_until_settled():
        cluster.wait_until(lambda: "unsettled" not in hosts.run_volume("info"), "it is settled")

    remaining_vm, migrated_vm = vms
    if not is_shared:
        remaining_vm.kill()
        wait_for_owner(cluster, hosts, "gateway1")
        wait_until_settled()
    later_vm = hosts.start_vm("gateway1")
    assert later_vm.read(0) == "a"
    migrated_vm.kill()
    wait_until_settled()
    assert "gateway1" in get_grants(cluster, hosts.volume.name)
    assert later_vm.read(0) == "a"
