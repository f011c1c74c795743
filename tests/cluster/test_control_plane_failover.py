"""Users notice neither the loss of one etcd member of three nor that of the leading controller."""

import pytest

from harness.cluster import JOURNAL_SIZE, MIB

ETCD_MEMBERS = ("etcd0", "etcd1", "etcd2")
# The index in `etcd_endpoints` that each name selects (config_test.cc). Controllers start at 0.
FIRST_ENDPOINT_INDEXES = {"gateway0": 2, "node0": 1, "node1": 0, "node2": 1, "node3": 0}


@pytest.fixture
def cluster(new_cluster):
    """Every process uses the members in the order of ETCD_MEMBERS, so all fail over together."""
    new_cluster.run_dev("up", "--no-start", "--etcd-members", 3, "--controllers", 2, "--nodes", 4,
                        "--base-port", new_cluster.base_port, "--journal-size", JOURNAL_SIZE,
                        "--store-size", "8G")
    endpoints = new_cluster.read_config()["cluster"]["etcd_endpoints"]
    for name, index in FIRST_ENDPOINT_INDEXES.items():
        with new_cluster.edit_config(name) as config:
            config["cluster"]["etcd_endpoints"] = endpoints[-index:] + endpoints[:-index]
    new_cluster.start_all()
    return new_cluster


def use_cluster(cluster, create_volume, name):
    """Every command must succeed at its first attempt."""
    volume = create_volume(name, 16 * MIB)
    volume.write_and_detach(MIB)
    status = cluster.get_status()
    assert all(entry["state"] == "up" for entry in status["nodes"]), status
    cluster.run("volume", "delete", name, "--yes")


@pytest.mark.parametrize("fault, repair", [("kill", "start"), ("pause", "resume")])
def test_each_etcd_member_is_lost_in_turn(cluster, volume, create_volume, fault, repair):
    load = volume.start_load()
    # One of them is etcd's leader, and each is in use when its turn comes.
    for member in ETCD_MEMBERS:
        getattr(cluster, fault)(member)
        use_cluster(cluster, create_volume, f"without-{member}")
        load.wait_for_writes(MIB)
        getattr(cluster, repair)(member)
    assert load.get_counter("session_count") == 1
    volume.check_promises()


def test_second_controller_repairs_after_losing_the_leader_and_an_etcd_member(
        cluster, volume, create_volume):
    load = volume.start_load()
    leader = cluster.wait_until(lambda: cluster.get_status()["controller"], "a controller leads")
    cluster.kill(leader, "etcd0")
    use_cluster(cluster, create_volume, "without-leader")

    node = volume.get_info()["replicas"][0]["node"]
    cluster.kill(node)
    cluster.get_store_path(node).unlink()
    cluster.start(node)
    volume.wait_until_healthy()
    assert cluster.get_status()["controller"] not in (leader, None)
    assert load.get_counter("session_count") == 1
    volume.check_promises(disk_was_damaged=True)
