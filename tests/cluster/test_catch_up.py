"""P4: a lagging replica replays what it missed, or is marked for resync."""

import re
from pathlib import Path

import pytest

from harness.cluster import BLOCK_SIZE, JOURNAL_SIZE, MIB, NODES
from harness.processes import run_command
from harness.volume import connect

# A resync then takes long enough for a test to see it and to interrupt it.
with_slow_resync = pytest.mark.cluster_options(resync_bytes_per_second="8M")


def get_resident_bytes(cluster, name):
    status = Path(f"/proc/{cluster.get_pid(name)}/status").read_text()
    return int(re.search(r"RssAnon:\s+(\d+) kB", status)[1]) * 1024


def start_resync_of_node2(cluster, volume, load):
    load.wait_for_writes(MIB)
    cluster.kill("node2")
    load.wait_for_writes(4 * JOURNAL_SIZE)
    cluster.start("node2")
    replica = volume.wait_until_resyncing("node2")
    assert not replica["current"]


@pytest.mark.sanitize
@pytest.mark.cluster_options(journal_size=512 * MIB)
@pytest.mark.parametrize("is_attached", [True, False], ids=["attached", "detached"])
def test_briefly_absent_replica_replays(cluster, volume, is_attached):
    def is_current_without_resync():
        replica = volume.get_replica("node2")
        assert replica["state"] != "resyncing" and replica["resync_total_blocks"] == 0
        return replica["current"]

    load = volume.start_load(depth=4)
    load.wait_for_writes(MIB)
    cluster.kill("node2")
    load.wait_for_writes(8 * MIB)
    load.stop()
    if is_attached:
        with connect(volume.get_uri()):
            cluster.start("node2")
            cluster.wait_until(is_current_without_resync, "node2 has replayed", 0)
    else:
        cluster.start("node2")
        cluster.wait_until(is_current_without_resync, "node2 has replayed", 0)
    volume.check_promises()
    volume.check_without_node("node0")


@pytest.mark.cluster_options(volatile_cache=False)
def test_f2_r3_paused_replica_pins_neither_journal_nor_memory(cluster, create_volume):
    volume = create_volume(size=64 * MIB)
    load = volume.start_load()
    load.wait_for_writes(4 * JOURNAL_SIZE)
    cluster.pause("node2")
    load.wait_for_writes(10 * JOURNAL_SIZE)
    names = ("node0", "node1", "gateway0")
    resident_bytes = {name: get_resident_bytes(cluster, name) for name in names}
    load.wait_for_writes(30 * JOURNAL_SIZE)
    for name in names:
        assert get_resident_bytes(cluster, name) < resident_bytes[name] + 10 * JOURNAL_SIZE, name
    assert not volume.get_replica("node2")["current"]
    cluster.resume("node2")
    volume.wait_until_healthy()
    assert load.get_counter("session_count") == 1
    volume.check_promises()
    volume.check_without_node("node0")


@pytest.mark.cluster_options(resync_bytes_per_second="2M")
def test_f2_resync_copies_only_changed_blocks(cluster, volume):
    def write_range(size, loop_count):
        run_command("fio", "--name=write", "--ioengine=nbd", f"--uri={volume.get_uri()}",
                    "--rw=write", "--bs=64k", "--refill_buffers", f"--size={size}",
                    f"--loops={loop_count}")

    # The session stays open until the peers have learned that node2 has all of the first range.
    with connect(volume.get_uri()):
        write_range(32 * MIB, 1)
        volume.wait_until_healthy()
        cluster.wait_until_flushed("node2")
    cluster.wait_until(lambda: volume.get_info()["owner"] is None, "the volume is detached")
    cluster.stop("node2")
    write_range(8 * MIB, 10)
    cluster.start("node2")
    assert volume.wait_until_resyncing("node2")["resync_total_blocks"] <= 8 * MIB // BLOCK_SIZE
    volume.wait_until_healthy()
    volume.verify()


@with_slow_resync
@pytest.mark.sanitize
def test_r5_r6_interrupted_resync_finishes_under_load(cluster, volume):
    load = volume.start_load()
    start_resync_of_node2(cluster, volume, load)
    for name in ("node2", "gateway0", "node0", "node1", "node2"):
        load.wait_for_writes(JOURNAL_SIZE // 2)
        cluster.kill(name)
        cluster.start(name)
    load.stop()
    volume.check_promises()
    volume.check_without_node("node1")


@with_slow_resync
def test_r3_resync_paused_for_ten_journals(cluster, create_volume):
    volume = create_volume(size=64 * MIB)
    load = volume.start_load()
    start_resync_of_node2(cluster, volume, load)
    cluster.pause("node2")
    load.wait_for_writes(10 * JOURNAL_SIZE)
    cluster.resume("node2")
    volume.wait_until_healthy()
    volume.check_promises()


@pytest.mark.cluster_options(resync_bytes_per_second="1M")
def test_r4_resyncing_replica_does_not_count_toward_commit(cluster, volume):
    load = volume.start_writes()
    start_resync_of_node2(cluster, volume, load)
    cluster.pause("node0")
    load.assert_blocked()
    assert volume.get_replica("node2")["state"] == "resyncing"
    cluster.resume("node0")
    load.wait_for_writes(MIB)
    load.stop()
    volume.scan()
    volume.history.check()


@with_slow_resync
@pytest.mark.parametrize("lost_node", ["node0", "node1"])
def test_r4_loss_of_current_disk_during_resync(cluster, create_volume, lost_node):
    volume = create_volume(size=64 * MIB)
    load = volume.start_load()
    start_resync_of_node2(cluster, volume, load)
    cluster.kill(*NODES, "gateway0")
    load.stop()
    cluster.get_store_path(lost_node).unlink()
    cluster.start_all()
    volume.check_promises(disk_was_damaged=True)


@pytest.mark.parametrize("needs_resync", [True, False], ids=["r7_after_resync", "r8_in_step"])
def test_write_on_two_replicas_survives_loss_of_one(cluster, volume, needs_resync):
    load = volume.start_load()
    if needs_resync:
        cluster.kill("node2")
        load.wait_for_writes(4 * JOURNAL_SIZE)
        cluster.start("node2")
        volume.wait_until_healthy()
    cluster.pause("node1")
    load.wait_for_writes(MIB if needs_resync else 4 * JOURNAL_SIZE)
    cluster.kill(*NODES, "gateway0")
    load.stop()
    cluster.get_store_path("node0").unlink()
    cluster.start_all()
    volume.check_promises(disk_was_damaged=True)
