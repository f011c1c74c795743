"""Faults in the middle of a layout change, and restores of etcd that undo one."""

import contextlib
import shutil

import nbd
import pytest

from harness.cluster import BLOCK_SIZE, MIB
from harness.disks import copy_store
from harness.network import Network


def list_nodes(volume):
    return [replica["node"] for replica in volume.get_info()["replicas"]]


@pytest.mark.root
def test_joint_layout_without_a_commit_is_not_left(new_cluster, resources, create_volume):
    def wait_for_generation(generation):
        cluster.wait_until(lambda: volume.get_info()["generation"] >= generation,
                           f"the layout has generation {generation}", 0.05)

    def connect_locally():
        client = nbd.NBD()
        client.connect_uri(volume.get_uri())
        return client

    cluster = new_cluster
    cluster.configure(nodes=4, store_size="1G", resync_bytes_per_second="1M")
    network = resources.enter_context(contextlib.closing(Network()))
    network.start_cluster(cluster)
    volume = create_volume(size=12 * MIB)
    current, lagging, leaving = list_nodes(volume)
    client = connect_locally()
    client.pwrite(b"o" * volume.size, 0)
    cluster.run("node", "drain", leaving)
    wait_for_generation(2)
    joining = list_nodes(volume)[3]
    volume.wait_until_resyncing(joining)
    cluster.pause("controller0")
    cluster.wait_until(lambda: volume.get_replica(joining)["current"], "the learner is current")
    network.partition([lagging, joining], ["gateway0", current, leaving])
    client.pwrite(b"n" * BLOCK_SIZE, 0)

    cluster.resume("controller0")
    wait_for_generation(3)  # Joint. The partition prevents its commit.
    cluster.kill(joining)
    wait_for_generation(4)  # Its reverse.
    cluster.kill(leaving)
    cluster.get_store_path(leaving).unlink()
    cluster.start(leaving)
    wait_for_generation(5)
    cluster.kill(current, "gateway0")
    network.heal()
    cluster.start(joining, "gateway0")
    volume.assert_unavailable()
    cluster.start(current)
    assert connect_locally().pread(BLOCK_SIZE, 0) == b"n" * BLOCK_SIZE
    volume.wait_until_healthy()
    volume.verify()


def test_replica_with_a_layout_that_a_restore_undid_rejoins(cluster, create_volume, directory):
    volume = create_volume(size=16 * MIB)
    volume.write_and_detach(4 * MIB)
    first, *others = list_nodes(volume)
    names = cluster.list_processes()
    data, backup = cluster.directory / "etcd0" / "data", directory / "backup"
    cluster.stop(*reversed(names))
    shutil.copytree(data, backup)
    for node in others:
        copy_store(cluster.get_store_path(node), directory / node)
    cluster.start(*names)
    cluster.run("volume", "set", volume.name, "--iops", 100)
    cluster.stop(*reversed(names))

    # That change now exists only on the first replica.
    shutil.rmtree(data)
    backup.rename(data)
    for node in others:
        copy_store(directory / node, cluster.get_store_path(node))
    cluster.start(*(name for name in names if name != first))
    cluster.run("volume", "set", volume.name, "--iops", 100_000)
    cluster.start(first)
    load = volume.start_load()
    volume.wait_until_healthy()
    assert volume.get_info()["generation"] == 3
    cluster.kill(others[0])
    load.wait_for_writes(MIB)
    cluster.start(others[0])
    volume.check_promises()
