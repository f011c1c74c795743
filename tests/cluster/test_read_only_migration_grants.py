"""The grants after the migration of a read-only disk between confined gateways."""

import pytest

from harness.access import get_grants, start_confined_cluster
from harness.etcd import read_persistent_keys


@pytest.fixture
def cluster(new_cluster):
    return start_confined_cluster(new_cluster)


def wait_for_listing(cluster, gateway, is_listed):
    def has_expected_record():
        record = read_persistent_keys(cluster)[f"/walbd/gateways/{gateway}"]
        return ("read_only_vms" in record) == is_listed

    cluster.wait_until(has_expected_record, f"{gateway} lists a read-only VM: {is_listed}")


def wait_for_grants(cluster, hosts, expected_grants):
    cluster.wait_until(lambda: get_grants(cluster, hosts.volume.name) == expected_grants,
                       f"the grants are {expected_grants}")


@pytest.fixture
def vms(cluster, hosts):
    """The source, and its destination after the migration. The handover is open."""
    hosts.run_volume("attach", "--to", "gateway0")
    hosts.write_from_other_vm("a")
    hosts.run_volume("set", "--read-only")
    source = hosts.start_vm()
    assert source.read(0) == "a"
    hosts.run_volume("handover", "start", "--to", "gateway1")
    destination, uri = hosts.start_destination("gateway1")
    source.migrate_to(destination, uri)
    assert destination.read(0) == "a"
    wait_for_listing(cluster, "gateway1", True)
    return source, destination


def test_source_that_has_exited_loses_its_grant(cluster, hosts, vms):
    source, destination = vms
    source.kill()
    hosts.run_volume("handover", "end")
    wait_for_grants(cluster, hosts, ["gateway1"])
    assert destination.read(0) == "a"


@pytest.mark.parametrize("is_source_stopped", [True, False], ids=["completed", "cancelled"])
def test_both_grants_remain_until_one_vm_exits(cluster, hosts, vms, is_source_stopped):
    source, destination = vms
    hosts.run_volume("handover", "end")
    assert get_grants(cluster, hosts.volume.name) == ["gateway0", "gateway1"]
    if is_source_stopped:
        source.kill()
        wait_for_grants(cluster, hosts, ["gateway1"])
        assert destination.read(0) == "a"
    else:
        destination.kill()
        cluster.wait_until(lambda: "unsettled" not in hosts.run_volume("info"), "it is settled")
        # A migrated vhost-user source has no session, and the grants of an unused volume remain.
        assert get_grants(cluster, hosts.volume.name) == (
            ["gateway0"] if hosts.front_end == "nbd" else ["gateway0", "gateway1"])
