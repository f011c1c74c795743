"""F7: a repair keeps its progress, a volume without a quorum comes first, and an unreliable node
is replaced."""

import time

import pytest

from harness.cluster import BLOCK_SIZE, JOURNAL_SIZE, MIB
from harness.processes import run_command
from harness.volume import connect


def fill_volume(volume):
    run_command("fio", "--name=fill", "--ioengine=nbd", f"--uri={volume.get_uri()}", "--rw=write",
                "--bs=256k", "--iodepth=4", "--refill_buffers")


def write_until_journals_wrap(handle, offset):
    """Changes only 1 MiB."""
    for index in range(3 * JOURNAL_SIZE // MIB):
        handle.pwrite(bytes([index + 1]) * MIB, offset)


def check_resync_keeps_progress(cluster, volume, take_target_away, bring_target_back):
    def get_remaining_blocks():
        return volume.wait_until_resyncing("node2")["resync_remaining_blocks"]

    def count_log_restarts():
        return cluster.read_log("node2").count("cannot replay from seq")

    cluster.kill("node2")
    fill_volume(volume)
    with connect(volume.get_uri()) as handle:
        cluster.start("node2")
        for outage_index in range(2):
            goal_blocks = get_remaining_blocks() - 8 * MIB // BLOCK_SIZE
            cluster.wait_until(lambda goal=goal_blocks: get_remaining_blocks() < goal,
                               "the resync has copied 8 MiB")
            restart_count = count_log_restarts()
            take_target_away()
            write_until_journals_wrap(handle, outage_index * MIB)  # Below the cursor.
            bring_target_back()
            cluster.wait_until(lambda count=restart_count: count_log_restarts() > count,
                               "the resync has restarted its log")
            cluster.wait_until(lambda: get_remaining_blocks() > 0, "the copy continues")
            assert get_remaining_blocks() < goal_blocks + 4 * MIB // BLOCK_SIZE
        volume.wait_until_healthy()
    volume.verify()


@pytest.mark.cluster_options(resync_bytes_per_second="4M")
def test_resync_keeps_its_progress_across_restarts(cluster, volume):
    check_resync_keeps_progress(cluster, volume, lambda: cluster.kill("node2"),
                                lambda: cluster.start("node2"))


@pytest.mark.cluster_options(resync_bytes_per_second="4M")
def test_resync_keeps_its_progress_across_pauses(cluster, volume):
    check_resync_keeps_progress(cluster, volume, lambda: cluster.pause("node2"),
                                lambda: cluster.resume("node2"))


@pytest.mark.cluster_options(resync_bytes_per_second="16M")
def test_resync_copies_from_both_peers(cluster, volume):
    cluster.kill("node2")
    fill_volume(volume)
    cluster.start("node2")
    volume.wait_until_healthy()
    for node in ("node0", "node1"):
        assert cluster.get_statistic(node, "read_blocks") > 0
    volume.verify()


def test_volume_without_a_quorum_is_copied_first_and_serves_reads(new_cluster, create_volume):
    cluster = new_cluster
    cluster.configure(nodes=4, resync_bytes_per_second="4M")
    cluster.start_all()
    cluster.stop("node2")
    stalled = create_volume("stalled", 24 * MIB)
    cluster.start("node2")
    cluster.stop("node3")
    others = [create_volume(f"other{index}", 16 * MIB) for index in range(3)]
    cluster.start("node3")
    cluster.kill("node1")
    for volume in (stalled, *others):
        fill_volume(volume)
    with connect(stalled.get_uri()) as handle:
        content = handle.pread(BLOCK_SIZE, 0)
        cluster.start("node1")
        for volume in (stalled, *others):
            volume.wait_until_resyncing("node1")
        cluster.kill("node3")
        assert handle.pread(BLOCK_SIZE, 0) == content
        assert stalled.get_replica("node1")["state"] == "resyncing"
        handle.pwrite(content, BLOCK_SIZE)
        # With equal shares, the smaller volumes would have finished first.
        assert all(volume.get_replica("node1")["state"] == "resyncing" for volume in others)
    cluster.start("node3")
    stalled.wait_until_healthy()
    stalled.verify()


def test_flapping_node_is_replaced(new_cluster, create_volume):
    cluster = new_cluster
    cluster.configure(nodes=4)
    with cluster.edit_config("controller0") as config:
        config.setdefault("controller", {}).update(node_down_timeout_seconds=10)
    cluster.start_all()
    volume = create_volume(size=16 * MIB)
    load = volume.start_load(depth=1)
    node = volume.get_info()["replicas"][0]["node"]
    for _ in range(10):
        cluster.kill(node)
        time.sleep(6)
        cluster.start(node)
        if all(replica["node"] != node for replica in volume.get_info()["replicas"]):
            break
        time.sleep(1.5)
    else:
        pytest.fail(f"{node} is still a member after ten outages")
    assert f"node {node} fails repeatedly" in cluster.read_log("controller0")
    load.stop()
    volume.wait_until_healthy()
    volume.scan()
    volume.history.check()


@pytest.mark.cluster_options(scrub_interval_seconds=1)
def test_status_reports_the_age_of_the_last_scrub(cluster, volume):
    fill_volume(volume)
    cluster.wait_until(lambda: cluster.get_store_status("node0")["scrub_age_seconds"] is not None,
                       "a scrub pass has ended")
    assert cluster.get_store_status("node0")["scrub_age_seconds"] < 3600
    assert " ago" in cluster.run("node", "list").stdout
