"""Processes are killed, paused and stopped under load.

The stores run with --volatile-cache, so killing a node is a power cut.
"""

import itertools
import random
import time

import pytest

from harness.cluster import JOURNAL_SIZE, MIB, NODES


@pytest.mark.sanitize
def test_power_cut_of_each_node(cluster, volume):
    load = volume.start_load()
    for node in NODES:
        load.wait_for_writes(JOURNAL_SIZE)
        cluster.kill(node)
        load.wait_for_writes(2 * JOURNAL_SIZE)
        assert volume.get_info()["health"] == "degraded"
        cluster.start(node)
        volume.wait_until_healthy()
    assert load.get_counter("session_count") == 1
    volume.check_promises()


@pytest.mark.sanitize
def test_gateway_crashes(cluster, volume):
    load = volume.start_load(connections=4)
    for _ in range(5):
        load.wait_for_writes(JOURNAL_SIZE // 2)
        cluster.kill("gateway0")
        cluster.start("gateway0")
    load.wait_for_writes(MIB)
    volume.check_promises()


@pytest.mark.parametrize("file_system", ["tmpfs", "ext4"])
def test_f3_s4_s12_repeated_power_cuts_of_all_nodes_and_gateway(cluster, create_volume):
    volume = create_volume(size=32 * MIB)
    load = volume.start_load()
    for _ in range(10):
        load.wait_for_writes(random.randrange(2 * JOURNAL_SIZE))
        volume.assert_undamaged()
        cluster.kill(*NODES, "gateway0")
        cluster.start_all()
    load.wait_for_writes(MIB)
    volume.check_promises()


@pytest.mark.parametrize("lost_node", NODES)
def test_power_cut_of_everything_then_loss_of_one_disk(cluster, volume, lost_node):
    load = volume.start_load()
    load.wait_for_writes(3 * JOURNAL_SIZE)
    cluster.kill(*cluster.list_processes())
    load.stop()
    cluster.get_store_path(lost_node).unlink()
    cluster.start_all()
    volume.check_promises(disk_was_damaged=True)


@pytest.mark.parametrize("survivors", itertools.combinations(NODES, 2), ids="+".join)
def test_r1_write_on_two_replicas_survives_with_any_pair(cluster, volume, survivors):
    load = volume.start_load()
    load.wait_for_writes(JOURNAL_SIZE)
    cluster.kill("node2")
    load.wait_for_writes(MIB)
    cluster.kill("node0", "node1", "gateway0")
    load.stop()
    cluster.start("gateway0", *survivors)
    volume.scan()
    volume.history.check()
    cluster.start_all()
    volume.check_promises()


def test_r1_one_replica_neither_acknowledges_nor_serves(cluster, volume):
    load = volume.start_writes()
    load.wait_for_writes(JOURNAL_SIZE)
    cluster.pause("node0", "node1")
    load.assert_blocked()
    cluster.kill(*NODES, "gateway0")
    load.stop()
    cluster.start("node2", "gateway0")
    volume.assert_unavailable()
    cluster.start("node0", "node1")
    volume.check_promises()


@pytest.mark.sanitize
def test_p5_lost_quorum_delays_requests_without_errors(cluster, volume):
    load = volume.start_load()
    load.wait_for_writes(JOURNAL_SIZE)
    cluster.kill("node1", "node2")
    load.assert_blocked()
    cluster.start("node1", "node2")
    load.wait_for_writes(JOURNAL_SIZE)
    assert load.get_counter("session_count") == 1
    volume.check_promises()


@pytest.mark.parametrize("stop_order", itertools.permutations(NODES), ids="-".join)
def test_r2_every_order_of_stop_and_rejoin(cluster, create_volume, stop_order):
    volume = create_volume(size=64 * MIB)
    for start_order in itertools.permutations(NODES):
        load = volume.start_load()
        load.wait_for_writes(MIB)
        cluster.stop(stop_order[0])
        load.wait_for_writes(random.choice([MIB, 2 * JOURNAL_SIZE]))
        cluster.stop(*stop_order[1:])
        cluster.start(*start_order)
        load.wait_for_writes(MIB)
        load.stop()
        volume.wait_until_healthy()
        volume.verify()
    volume.check_promises()


@pytest.mark.parametrize("cluster_options", [{"flusher_count": 1}, {"flusher_count": 128}],
                         ids=["one_flusher", "many_flushers"])
def test_s2_journal_drains_after_load_stops(cluster, volume):
    volume.write_and_detach(JOURNAL_SIZE + random.randrange(JOURNAL_SIZE))
    for node in NODES:
        cluster.wait_until_flushed(node)
    volume.check_promises()


def test_s5_new_volume_never_shows_data_of_deleted_volume(cluster, create_volume):
    for _ in range(3):
        volume = create_volume(size=32 * MIB)
        load = volume.start_load()
        load.wait_for_writes(MIB)
        cluster.kill(*NODES)
        cluster.start(*NODES)
        load.stop()
        volume.check_promises()
        volume.write_and_detach(2 * JOURNAL_SIZE)
        cluster.wait_until(lambda: volume.get_info()["owner"] is None, "the volume is detached")
        cluster.run("volume", "delete", volume.name, "--yes")


@pytest.mark.cluster_options(gateways=2)
def test_s11_uncommitted_tail_does_not_stall_other_volumes(cluster, create_volume):
    abandoned_volume, busy_volume = create_volume("abandoned"), create_volume("busy")
    cluster.stop("controller0")
    load = abandoned_volume.start_writes(depth=256)
    load.wait_for_writes(JOURNAL_SIZE)
    cluster.pause("node1", "node2")
    load.assert_blocked()
    cluster.kill("gateway0", "node1", "node2")
    load.stop()
    cluster.start("node1")
    busy_volume.start_load(("gateway1",)).wait_for_writes(10 * JOURNAL_SIZE)
    cluster.start_all()
    busy_volume.history.stop_loads()
    abandoned_volume.check_promises()
    busy_volume.check_promises()


@pytest.mark.sanitize
def test_r16_volume_works_without_etcd_and_controller(cluster, volume):
    load = volume.start_load(depth=4)
    load.wait_for_writes(MIB)
    for inject_fault in (cluster.pause, cluster.kill):
        inject_fault("etcd0", "controller0")
        time.sleep(8)  # Twice this is longer than a lease.
        load.wait_for_writes(JOURNAL_SIZE)
    cluster.pause("node0")
    load.wait_for_writes(2 * JOURNAL_SIZE)
    cluster.resume("node0")
    cluster.start("etcd0", "controller0")
    assert load.get_counter("session_count") == 1
    volume.check_promises()
    cluster.wait_until(lambda: all(node["state"] == "up" for node in cluster.get_status()["nodes"]),
                       "every node has registered again")


@pytest.mark.sanitize
@pytest.mark.parametrize("cluster_options", [{"journal_size": 4 * MIB}, {}],
                         ids=["s1_smallest_journal", "default_journal"])
def test_random_crashes_and_pauses(cluster, create_volume, request):
    volumes = [create_volume(f"volume{index}", 64 * MIB) for index in range(2)]
    loads = [volumes[0].start_load(), volumes[1].start_load(depth=8, reconnect_interval=0.3)]
    for _ in range(request.config.getoption("--fault-count")):
        names = random.sample([*NODES, "gateway0", "controller0"], random.choice([1, 1, 1, 2, 4]))
        inject_fault, recover = random.choice([
            (cluster.kill, cluster.start), (cluster.stop, cluster.start),
            (cluster.pause, cluster.resume)])
        print(inject_fault.__name__, *names)
        inject_fault(*names)
        time.sleep(random.uniform(0, 0.4))
        recover(*names)
        time.sleep(random.uniform(0, 0.3))
    for load in loads:
        load.wait_for_writes(MIB)
        load.stop()
    for volume in volumes:
        volume.check_promises()
