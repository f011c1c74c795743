"""Load that runs on all shards of each store, each on its own thread."""

import os

import pytest

from harness.cluster import JOURNAL_SIZE, MIB, NODES, SHARDED_NODE_SETTINGS

VOLUME_COUNT = 8


@pytest.mark.threads
@pytest.mark.cluster_options(encrypt_local=True, gateways=2, volatile_cache=False,
                             **SHARDED_NODE_SETTINGS)
@pytest.mark.parametrize("file_system", ["tmpfs", "ext4"])
def test_encrypted_load_while_a_node_is_killed_and_stopped(cluster, create_volume):
    volumes = [create_volume(f"volume{index}", 8 * MIB) for index in range(VOLUME_COUNT)]
    loads = [volume.start_load((f"gateway{index % 2}",)) for index, volume in enumerate(volumes)]

    def wait_for_writes():
        for load in loads:
            load.wait_for_writes(JOURNAL_SIZE // VOLUME_COUNT)

    for end_process in (cluster.kill, cluster.stop):
        wait_for_writes()
        end_process("node1")
        wait_for_writes()
        cluster.start("node1")
        for volume in volumes:
            volume.wait_until_healthy()
    for load in loads:
        load.wait_for_increase("read_count", 1)
    for volume in volumes:
        volume.history.stop_loads()
    for volume in volumes:
        volume.check_promises()


@pytest.mark.threads
@pytest.mark.sanitize
@pytest.mark.skipif(len(os.sched_getaffinity(0)) < 2, reason="a store needs two threads")
@pytest.mark.cluster_options(gateways=2, max_shard_count=1, **SHARDED_NODE_SETTINGS)
def test_replicas_leave_the_first_shard_of_a_split_store(cluster, create_volume):
    volumes = [create_volume(f"volume{index}", 8 * MIB) for index in range(VOLUME_COUNT)]
    loads = [volume.start_load((f"gateway{index % 2}",), depth=32)
             for index, volume in enumerate(volumes)]
    for load in loads:
        load.wait_for_writes(MIB)
    cluster.stop("node0")
    with cluster.edit_config("node0") as config:
        del config["node"]["max_shard_count"]
    cluster.start("node0")
    assert f"serves {VOLUME_COUNT} replicas" in cluster.read_log("node0")
    assert "in 4 shards" in cluster.read_log("node0")
    assert "replicas to other shards" in cluster.read_log("node0")

    for load in loads:
        load.wait_for_writes(MIB)
    cluster.kill("node0")
    cluster.start("node0")
    for volume in volumes:
        volume.history.stop_loads()
    for volume in volumes:
        volume.check_promises()


@pytest.mark.threads
def test_stores_get_their_shards_under_load_after_the_format_switch(new_cluster, create_volume):
    cluster = new_cluster
    cluster.configure(**SHARDED_NODE_SETTINGS)
    for name in ("", *NODES, "gateway0", "controller0"):
        with cluster.edit_config(name) as config:
            config["cluster"]["initial_format_version"] = 3
    cluster.start_all()
    volume = create_volume()
    load = volume.start_load(depth=1)
    for node in NODES:
        cluster.wait_until(lambda node=node: "in 4 shards" in cluster.read_log(node),
                           f"{node} has been split")
        assert "restarts to get its shards" in cluster.read_log(node)
    load.wait_for_writes(MIB)
    load.stop()
    volume.check_promises()
