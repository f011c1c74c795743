"""Disk faults that do not depend on walbd's code: the stores are on power_cut_fs."""

import random
import time

import pytest

from harness.cluster import JOURNAL_SIZE, MIB, NODES
from harness.processes import run_command
from harness.recording import BLOCKED_SECONDS

pytestmark = pytest.mark.root

JOURNAL_OFFSET = MIB  # The checkpoint log follows the journal (docs/disk-format.md).
SMALL_JOURNAL_SIZE = 4 * MIB


@pytest.fixture
def cluster(new_cluster, disks):
    return new_cluster


@pytest.fixture
def volume(cluster, create_volume):
    return create_volume(size=32 * MIB)


def cut_power(cluster, disks, nodes, trigger, effect):
    """Kills `nodes` and the gateway at once, in the next `trigger` on the first node's disk."""
    names = [*nodes, "gateway0"]  # The gateway is last: when it has exited, the nodes are killed.
    disks[nodes[0]].send_command("cut", trigger, effect, *map(cluster.get_pid, names))
    cluster.wait_for_exit("gateway0")
    for node in nodes[1:]:
        disks[node].send_command("cut", "now", effect)
    cluster.wait_for_exit(*nodes)


@pytest.mark.parametrize("effect", ["discard", "tear"])
@pytest.mark.parametrize("trigger", ["write", "sync"])
def test_s4_s12_power_cuts_of_all_nodes(cluster, disks, volume, trigger, effect):
    load = volume.start_load()
    for _ in range(8):
        load.wait_for_writes(random.randrange(JOURNAL_SIZE))
        volume.wait_until_healthy()
        volume.assert_undamaged()
        cut_power(cluster, disks, random.sample(NODES, 3), trigger, effect)
        cluster.start_all()
    volume.check_promises()


def test_s12_power_cut_during_recovery_from_process_crash(cluster, disks, volume):
    load = volume.start_load()
    for _ in range(8):
        load.wait_for_writes(random.randrange(JOURNAL_SIZE))
        volume.assert_undamaged()
        cluster.kill(*NODES)  # The unsynced writes stay readable, so recovery may rely on them.
        for node in NODES:
            cluster.start(node, wait=False)
            time.sleep(random.uniform(0, 0.15))
            disks[node].send_command("cut", "now", "tear", cluster.get_pid(node))
            cluster.wait_for_exit(node)
        cluster.start(*NODES)
    load.wait_for_writes(MIB)
    volume.check_promises()


@pytest.mark.cluster_options(journal_size=SMALL_JOURNAL_SIZE)
def test_p5_s3_journal_fills_behind_stalled_checkpoint(cluster, disks, volume, create_volume):
    def is_detached():
        log = cluster.read_log("gateway0")
        return log.rfind("volume idle: detached") >= log.rfind("volume idle: attached")

    def is_attach_blocked():
        # A session outlives its client while a replica lags. Reusing it would append no record.
        cluster.wait_until(is_detached, "the idle volume is detached", 0.005)
        command = ["timeout", BLOCKED_SECONDS, "nbdinfo", "--size", idle_volume.get_uri()]
        return run_command(*command, check=False).returncode != 0

    idle_volume = create_volume("idle", MIB)
    load = volume.start_writes()
    for _ in range(2):
        load.wait_for_writes(SMALL_JOURNAL_SIZE + random.randrange(SMALL_JOURNAL_SIZE))
        volume.wait_until_healthy()
        for disk in disks.values():
            disk.send_command("stall", JOURNAL_OFFSET + SMALL_JOURNAL_SIZE)
        load.wait_until_blocked()
        # The end of the journal is reserved for control records, which each attach appends.
        cluster.wait_until(is_attach_blocked, "the journals are full to the last block", 0)
        cut_power(cluster, disks, NODES, "now", "tear")
        cluster.start_all()
        volume.scan()
        volume.assert_undamaged()
    volume.check_promises()


@pytest.mark.parametrize("lost_node", NODES)
def test_power_cut_of_all_nodes_then_loss_of_one_disk(cluster, disks, volume, lost_node):
    load = volume.start_load()
    load.wait_for_writes(2 * JOURNAL_SIZE)
    cut_power(cluster, disks, NODES, "write", "tear")
    load.stop()
    cluster.get_store_path(lost_node).unlink()
    cluster.start_all()
    volume.check_promises(disk_was_damaged=True)


@pytest.mark.sanitize
@pytest.mark.parametrize("trigger", ["write", "sync"])
def test_s6_failed_sync_fails_store(cluster, disks, volume, trigger):
    load = volume.start_writes()
    load.wait_for_writes(JOURNAL_SIZE)
    cluster.kill("node2")
    disks["node0"].send_command("fail", trigger)
    cluster.wait_until(lambda: cluster.get_store_status("node0")["state"] == "failed",
                       "the store of node0 has failed")
    load.assert_blocked()
    cluster.kill("node0", "node1", "gateway0")
    load.stop()
    cluster.start_all()
    volume.check_promises(disk_was_damaged=True)


def test_f1_p5_slow_flusher_delays_writes_without_errors(cluster, disks, create_volume):
    volume = create_volume()
    for disk in disks.values():
        disk.send_command("delay", 100)
    load = volume.start_load(depth=256, read_percent=5)
    load.wait_for_writes(5 * JOURNAL_SIZE)
    assert any(cluster.get_statistic(node, "throttle_delay_ns") > 0 for node in NODES)
    assert load.get_counter("session_count") == 1
    for disk in disks.values():
        disk.send_command("delay", 0)
    volume.check_promises()


def test_r15_far_slower_replica_does_not_hold_clients_back(cluster, disks, volume):
    load = volume.start_load()
    load.wait_for_writes(MIB)
    disks["node2"].send_command("delay", 50_000)
    load.wait_for_writes(10 * JOURNAL_SIZE)  # The slow disk needs many minutes for this.
    disks["node2"].send_command("delay", 0)
    volume.wait_until_healthy()
    volume.check_promises()


@pytest.mark.cluster_options(journal_size=SMALL_JOURNAL_SIZE)
def test_torn_batches_of_blocks_with_equal_crcs(cluster, disks, volume):
    load = volume.start_load(crc_collisions=True)
    for _ in range(8):
        load.wait_for_writes(SMALL_JOURNAL_SIZE)
        volume.wait_until_healthy()
        cut_power(cluster, disks, random.sample(NODES, 3), "write", "tear")
        cluster.start_all()
    volume.check_promises()


def test_transient_read_errors_on_each_disk_lose_nothing(cluster, disks, volume):
    load = volume.start_load(crc_collisions=True)
    load.wait_for_writes(JOURNAL_SIZE)
    for node in NODES:
        cluster.stop(node)  # It forgets the checksums that it has loaded.
        cluster.start(node)
        volume.wait_until_healthy()
        disks[node].send_command("read-errors", 1)
        volume.scan()
        load.wait_for_writes(JOURNAL_SIZE)
        disks[node].send_command("read-errors", 0)
    volume.check_promises(disk_was_damaged=True)
