"""Partitions between network namespaces."""

import random
import re
import time

import nbd
import pytest

from harness.cluster import BLOCK_SIZE, JOURNAL_SIZE, MIB, NODES
from harness.volume import connect

pytestmark = pytest.mark.root


@pytest.fixture
def cluster(new_cluster, network):
    return new_cluster


@pytest.mark.sanitize
def test_each_node_is_cut_off(network, volume):
    load = volume.start_load()
    for node in NODES:
        load.wait_for_writes(MIB)
        network.partition([node])
        load.wait_for_writes(3 * JOURNAL_SIZE)
        network.heal()
        volume.wait_until_healthy()
    assert load.get_counter("session_count") == 1
    volume.check_promises()


@pytest.mark.parametrize("source, destination", [("gateway0", "node0"), ("node0", "gateway0")])
def test_r15_one_way_partition(network, volume, source, destination):
    load = volume.start_load()
    load.wait_for_writes(MIB)
    network.drop_packets([source], [destination])
    load.wait_for_writes(10 * JOURNAL_SIZE)
    network.heal()
    volume.wait_until_healthy()
    volume.check_promises()


def test_r15_flapping_link_converges(network, volume):
    load = volume.start_load()
    for _ in range(10):
        network.partition(["node1"])
        load.wait_for_writes(random.randrange(2 * JOURNAL_SIZE))
        network.heal()
        time.sleep(random.uniform(0, 1))
    volume.wait_until_healthy()
    volume.check_promises()


def test_replica_catches_up_while_one_peer_is_unreachable(cluster, network, volume):
    load = volume.start_load()
    for unreachable_node in ("node0", "node1"):
        cluster.kill("node2")
        load.wait_for_writes(3 * JOURNAL_SIZE)
        network.partition(["node2"], [unreachable_node])
        cluster.start("node2")
        volume.wait_until_healthy()
        # It falls behind again, and now asks the reachable peer before the unreachable one.
        cluster.pause("node2")
        load.wait_for_writes(10 * JOURNAL_SIZE)
        cluster.resume("node2")
        volume.wait_until_healthy()
        network.heal()
    volume.check_promises()


@pytest.mark.parametrize("stale_node", NODES)
def test_r10_fenced_gateway_returns_no_stale_read(network, create_volume, stale_node):
    volume = create_volume(size=MIB)
    volume.write_and_detach(4 * MIB)
    reader = volume.start_load(read_percent=100, depth=4)
    reader.wait_for_increase("read_count", 100)
    network.partition(["gateway0", stale_node])
    writer = volume.start_load(("gateway1",))
    writer.wait_for_writes(JOURNAL_SIZE)
    network.heal()
    writer.wait_for_writes(JOURNAL_SIZE)
    reader.stop()
    volume.check_promises()


def test_gateway_in_minority_acknowledges_nothing(network, volume):
    load = volume.start_writes()
    load.wait_for_writes(JOURNAL_SIZE)
    network.partition(["gateway0", "node0"])
    load.assert_blocked()
    successor = volume.start_load(("gateway1",))
    successor.wait_for_writes(MIB)
    network.heal()
    successor.wait_for_writes(JOURNAL_SIZE)
    volume.check_promises()


@pytest.mark.parametrize("sends_disconnect", [False, True])
def test_r11_closed_connection_of_handover_destination_replaces_no_write(
        cluster, network, volume, sends_disconnect):
    cluster.run("volume", "handover", "start", volume.name, "--to", "gateway1")
    destination = nbd.NBD()
    destination.connect_uri(volume.get_uri("gateway1"))
    network.partition(["gateway1"], list(NODES))
    destination.aio_pwrite(nbd.Buffer.from_bytearray(bytearray(b"a" * BLOCK_SIZE)), 0)
    cluster.wait_until(lambda: "taking the volume over" in cluster.read_log("gateway1"),
                       "the write waits in the destination")
    if sends_disconnect:
        destination.aio_disconnect()
    del destination  # Closes the connection.
    with connect(volume.get_uri()) as source:
        source.pwrite(b"b" * BLOCK_SIZE, 0)
    network.heal()
    cluster.wait_until(
        lambda: re.search("detached|ending the session", cluster.read_log("gateway1")),
        "the destination's session has ended")
    cluster.run("volume", "handover", "end", volume.name)
    with connect(volume.get_uri()) as source:
        assert source.pread(BLOCK_SIZE, 0) == b"b" * BLOCK_SIZE


def test_random_partitions_with_competing_gateways(network, create_volume, request):
    volume = create_volume(size=16 * MIB)
    for gateway in ("gateway0", "gateway1"):
        volume.start_load((gateway,), depth=8, reconnect_interval=3)
    for _ in range(request.config.getoption("--fault-count")):
        hosts = random.sample(network.list_hosts(), 5)
        split_index = random.randint(1, 2)
        inject_fault = random.choice([network.partition, network.drop_packets])
        print(inject_fault.__name__, hosts[:split_index], hosts[split_index:])
        inject_fault(hosts[:split_index], hosts[split_index:])
        time.sleep(random.choice([0.1, 0.3, 1, 3]))
        if random.random() < 0.7:
            network.heal()
            time.sleep(0.3)
    network.heal()
    volume.history.stop_loads()
    volume.write_and_detach(MIB)
    volume.check_promises()
