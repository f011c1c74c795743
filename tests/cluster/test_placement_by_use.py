"""Moves of one replica, drains of one disk, device classes, and moves that need space."""

import json
import time

from harness.cluster import MIB
from harness.processes import run_command


def list_nodes(volume):
    return sorted(replica["node"] for replica in volume.get_info()["replicas"])


def list_stores(cluster, node_name):
    return next(node["stores"] for node in cluster.get_status()["nodes"]
                if node["name"] == node_name)


def assert_refused(cluster, cause, *arguments):
    result = cluster.run(*arguments, check=False)
    assert result.returncode != 0 and cause in result.stderr, result.stderr


def check_content(volume):
    volume.wait_until_healthy()
    volume.scan()
    volume.verify()
    volume.history.check()


def configure_controller(cluster, **settings):
    with cluster.edit_config("controller0") as config:
        config.setdefault("controller", {}).update(settings)


def test_one_replica_moves_under_load(new_cluster, create_volume):
    cluster = new_cluster
    cluster.configure(nodes=5)
    cluster.start_all()
    volume = create_volume(size=32 * MIB)
    load = volume.start_load()
    load.wait_for_writes(8 * MIB)
    source, *peers = list_nodes(volume)
    target, spare = sorted({f"node{index}" for index in range(5)} - {source, *peers})
    move = ("volume", "move", volume.name)
    assert_refused(cluster, "has 0 replicas on", *move, "--from", spare)
    assert_refused(cluster, "has another replica", *move, "--from", source, "--to", peers[0])
    for unusable in (source, "nowhere"):
        assert_refused(cluster, "names no node or store", *move, "--from", source, "--to", unusable)
    cluster.run(*move, "--from", source, "--to", target, "--wait")
    assert list_nodes(volume) == sorted([target, *peers])
    assert load.get_counter("session_count") == 1
    load.stop()
    check_content(volume)

    cluster.stop(peers[0])
    assert_refused(cluster, "is unreachable", *move, "--from", target)
    cluster.start(peers[0])
    cluster.stop("controller0")
    assert_refused(cluster, "needs a controller", *move, "--from", target)


def test_one_disk_drains_to_the_other_disk_of_its_node(new_cluster, create_volume):
    cluster = new_cluster
    cluster.configure(stores_per_node=2)
    cluster.start_all()
    volumes = [create_volume(f"volume{index}", 16 * MIB) for index in range(4)]
    for volume in volumes:
        volume.write_and_detach(2 * MIB)
    drained, other = sorted(list_stores(cluster, "node0"), key=lambda s: -s["replica_count"])
    assert_refused(cluster, "has no store", "node", "drain", "node1", "--store", drained["id"])
    assert_refused(cluster, "needs one node", "node", "drain", "node0", "node1", "--store", "x")
    cluster.run("node", "drain", "node0", "--store", drained["address"], "--wait")
    assert_refused(cluster, "without --force", "node", "drain", "node0", "--store", other["id"])
    create_volume("later", 16 * MIB)
    assert {store["id"]: (store["replica_count"], store["draining"])
            for store in list_stores(cluster, "node0")} == {drained["id"]: (0, True),
                                                            other["id"]: (5, False)}
    for volume in volumes:
        check_content(volume)
    cluster.run("node", "undrain", "node0", "--store", drained["id"])
    assert not any(store["draining"] for store in list_stores(cluster, "node0"))
    cluster.run("node", "drain", "node0", "--store", drained["id"])
    cluster.run("node", "undrain", "node0")
    assert not any(store["draining"] for store in list_stores(cluster, "node0"))


def test_resize_moves_replicas_to_larger_stores(new_cluster, create_volume):
    cluster = new_cluster
    cluster.configure(stores_per_node=2, store_size="1G")
    configure_controller(cluster, rebalance=False)
    for index in range(3):
        with cluster.edit_config(f"node{index}") as config:
            config["node"]["stores"][1]["size"] = "4G"
    cluster.start_all()
    large_stores = [(f"node{index}", "--store", list_stores(cluster, f"node{index}")[1]["id"])
                    for index in range(3)]
    for store in large_stores:
        cluster.run("node", "drain", *store)
    volume = create_volume(size=32 * MIB)
    volume.write_and_detach(8 * MIB)
    for store in large_stores:
        cluster.run("node", "undrain", *store)
    generation = volume.get_info()["generation"]
    assert_refused(cluster, "cannot move", "volume", "resize", volume.name, "--size", "8G")
    assert volume.get_info()["generation"] == generation
    result = cluster.run("volume", "resize", volume.name, "--size", "2G", "--json")
    assert json.loads(result.stdout)["size_bytes"] == 2048 * MIB
    assert ({replica["store_id"] for replica in volume.get_info()["replicas"]}
            == {store[2] for store in large_stores})
    volume.verify()


def test_data_leaves_overcommitted_stores_before_they_fill(new_cluster, create_volume):
    cluster = new_cluster
    cluster.configure(nodes=6, store_size="1G", volatile_cache=False, overcommit_ratio=4)
    cluster.start_all()
    groups = []
    for prefix, stopped in (("written", range(3, 6)), ("empty", range(3))):
        nodes = [f"node{index}" for index in stopped]
        cluster.stop(*nodes)
        groups.append([create_volume(f"{prefix}{index}", 160 * MIB) for index in range(6)])
        cluster.start(*nodes)
    # Together they have more data than one store holds.
    for volume in groups[0]:
        run_command("fio", "--name=fill", "--ioengine=nbd", f"--uri={volume.get_uri()}",
                    "--rw=write", "--bs=256k", "--refill_buffers")
    for volume in groups[0]:
        volume.wait_until_healthy()
        volume.verify()
    assert any("node3" in list_nodes(volume) for volume in groups[0])


def test_steady_creation_and_deletion_do_not_keep_a_new_node_empty(new_cluster, create_volume):
    def has_balanced():
        for command in (("create", "temporary", "--size", "4M"), ("delete", "temporary", "--yes")):
            cluster.run("volume", *command)
            time.sleep(1.2)  # A survey sees each change.
        return any("node3" in list_nodes(volume) for volume in volumes)

    cluster = new_cluster
    cluster.configure(nodes=4)
    configure_controller(cluster, rebalance_delay_seconds=3)
    cluster.start_all()
    cluster.stop("node3")
    volumes = [create_volume(f"volume{index}", 16 * MIB) for index in range(8)]
    cluster.start("node3")
    cluster.wait_until(has_balanced, "a replica has moved to node3")


def test_creation_repair_and_moves_keep_to_a_device_class(new_cluster, create_volume):
    cluster = new_cluster
    cluster.configure(nodes=7)
    configure_controller(cluster, node_down_timeout_seconds=2)
    fast_nodes = [f"node{index}" for index in range(4)]
    slow_nodes = [f"node{index}" for index in range(4, 7)]
    for node in fast_nodes + slow_nodes:
        with cluster.edit_config(node) as config:
            # Placement by free space alone would prefer the slow stores.
            config["node"]["stores"][0].update(
                {"class": "fast", "size": "1G"} if node in fast_nodes else {"class": "slow"})
    cluster.start_all()
    assert list_stores(cluster, "node0")[0]["class"] == "fast"
    create = ("volume", "create", "other", "--size")
    assert_refused(cluster, "classes are [fast, slow]", *create, "16M", "--class", "fsat")
    assert_refused(cluster, "add stores of class fast", *create, "2G", "--class", "fast")
    cluster.run(*create, "16M", "--class", "fast")
    other = json.loads(cluster.run("volume", "info", "other", "--json").stdout)
    assert {replica["node"] for replica in other["replicas"]} < set(fast_nodes)

    volume = create_volume(size=16 * MIB)
    assert list_nodes(volume) == slow_nodes
    load = volume.start_load()
    load.wait_for_writes(4 * MIB)
    assert_refused(cluster, "0 nodes have a store", "volume", "set", volume.name, "--class", "x")
    cluster.run("volume", "set", volume.name, "--class", "fast")
    cluster.wait_until(lambda: set(list_nodes(volume)) < set(fast_nodes)
                       and len(list_nodes(volume)) == 3, "the replicas have moved")
    volume.wait_until_healthy()
    lost_node = list_nodes(volume)[0]
    assert_refused(cluster, "of class fast",
                   "volume", "move", volume.name, "--from", lost_node, "--to", slow_nodes[0])
    cluster.kill(lost_node)
    fast_nodes.remove(lost_node)
    cluster.wait_until(lambda: list_nodes(volume) == fast_nodes, "the replica is replaced")
    assert load.get_counter("session_count") == 1
    load.stop()
    check_content(volume)
