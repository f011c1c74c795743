"""Users notice neither the loss of one etcd member of three nor that of the leading controller."""

import pytest

from harness.cluster import JOURNAL_SIZE, MIB

# In the order in which the gateway uses them. The name "gateway0" selects the first.
ETCD_MEMBERS = ("etcd2", "etcd0", "etcd1")


@pytest.fixture
def cluster(new_cluster):
    new_cluster.run_dev("up", "--no-start", "--etcd-members", 3, "--controllers", 2, "--nodes", 4,
                        "--base-port", new_cluster.base_port, "--journal-size", JOURNAL_SIZE,
                        "--store-size", "8G")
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
