"""P6: empty, old, damaged and full disks."""

import errno
import random
import time

import nbd
import pytest

from harness.cluster import BLOCK_SIZE, JOURNAL_SIZE, MIB, NODES
from harness.disks import (CLIENT_DATA_SIGNATURE, copy_store, fill_file_system, find_blocks,
                           flip_bits, mount_tmpfs)
from harness.volume import connect

without_scrub = pytest.mark.cluster_options(scrub_bytes_per_second=0)
with_fast_scrub = pytest.mark.cluster_options(
    scrub_bytes_per_second="200M", scrub_interval_seconds=1)


def flush_and_stop(cluster, volume, *nodes):
    volume.wait_until_healthy()
    for node in nodes:
        cluster.wait_until_flushed(node)
    cluster.stop(*nodes)


@pytest.mark.sanitize
def test_every_disk_is_wiped_in_turn_under_load(cluster, create_volume):
    volume = create_volume(size=64 * MIB)
    load = volume.start_load()
    for node in NODES:
        load.wait_for_writes(JOURNAL_SIZE)
        old_replica_id = volume.get_replica(node)["id"]
        cluster.kill(node)
        cluster.get_store_path(node).unlink()
        cluster.start(node)
        volume.wait_until_healthy()
        assert volume.get_replica(node)["id"] != old_replica_id
    assert load.get_counter("session_count") == 1
    volume.check_promises(disk_was_damaged=True)


@pytest.mark.parametrize("disk_state", ["empty", "old"])
def test_r9_disk_that_forgot_a_write_does_not_vote(cluster, volume, directory, disk_state):
    path = cluster.get_store_path("node0")
    volume.write_and_detach(JOURNAL_SIZE)
    flush_and_stop(cluster, volume, "node0", "node2")
    copy_store(path, directory / "old.img")
    cluster.start("node0")
    volume.write_and_detach(MIB)
    cluster.stop("gateway0", "node0", "node1")
    path.unlink()
    if disk_state == "old":
        copy_store(directory / "old.img", path)
    cluster.start("node0", "node2", "gateway0")
    volume.assert_unavailable()
    cluster.start("node1")
    volume.check_promises(disk_was_damaged=True)
    volume.check_without_node("node1")


def test_r9_disk_is_rolled_back_within_one_boot(cluster, volume, directory):
    path = cluster.get_store_path("node0")
    load = volume.start_writes()
    load.wait_for_writes(JOURNAL_SIZE)
    cluster.pause("node0")
    copy_store(path, directory / "old.img")
    cluster.resume("node0")
    volume.wait_until_healthy()
    cluster.kill("node2")
    load.wait_for_writes(MIB)
    cluster.kill("node0", "node1")
    copy_store(directory / "old.img", path)
    cluster.start("node0", "node2")
    load.assert_blocked()
    cluster.start("node1")
    load.wait_for_writes(MIB)
    volume.check_promises(disk_was_damaged=True)


@pytest.mark.cluster_options(resync_bytes_per_second="32M")
def test_r14_crashes_during_disk_replacement(cluster, create_volume):
    volume = create_volume(size=64 * MIB)
    load = volume.start_load(depth=8)
    for node in NODES:
        load.wait_for_writes(JOURNAL_SIZE)
        generation = volume.get_info()["generation"]
        cluster.kill(node)
        cluster.get_store_path(node).unlink()
        cluster.start(node)
        for step in range(1, 4):  # Learner, joint configuration, new set.
            cluster.wait_until(lambda: volume.get_info()["generation"] >= generation + step,
                               f"step {step} of the replacement has started", 0)
            names = random.sample(cluster.list_processes(), 3)
            print("kill", *names)
            cluster.kill(*names)
            cluster.start_all()
        volume.wait_until_healthy()
    volume.check_promises(disk_was_damaged=True)


@pytest.mark.sanitize
@pytest.mark.cluster_options(nodes=4, gateways=2, journal_size=8 * MIB, store_size="2G")
def test_s8_random_disk_faults_and_crashes(cluster, create_volume, directory, request):
    volumes = [create_volume(f"volume{index}", 16 * MIB) for index in range(4)]
    for volume in volumes[1:]:
        volume.start_load(("gateway0", "gateway1"), depth=8, reconnect_interval=1)
    volumes[0].write_and_detach(JOURNAL_SIZE)
    for _ in range(request.config.getoption("--fault-count") // 5):
        node = f"node{random.randrange(4)}"
        path = cluster.get_store_path(node)
        cluster.kill(node)
        if random.random() < 0.5:
            path.unlink()
        else:
            copy_store(path, directory / "old.img")
            cluster.start(node)
            time.sleep(random.uniform(0, 1))
            cluster.kill(node)
            copy_store(directory / "old.img", path)
        cluster.start(node)
        for _ in range(4):
            time.sleep(random.uniform(0, 0.4))
            names = random.sample(cluster.list_processes()[1:], random.randint(1, 3))
            print("kill", *names)
            cluster.kill(*names)
            cluster.start(*names)
        for volume in volumes:
            volume.wait_until_healthy()
    for volume in volumes:
        volume.history.stop_loads()
    for volume in volumes:
        volume.check_promises(disk_was_damaged=True)


def test_two_lost_disks_need_forced_recovery(cluster, volume):
    volume.write_and_detach(2 * JOURNAL_SIZE)
    flush_and_stop(cluster, volume, "node0", "node1")
    for node in ("node0", "node1"):
        cluster.get_store_path(node).unlink()
    cluster.start("node0", "node1")
    volume.assert_unavailable()
    refusal = cluster.run("volume", "force-recover", volume.name, check=False)
    assert refusal.returncode != 0 and "lost" in refusal.stdout + refusal.stderr
    assert volume.get_info()["health"] == "unavailable"
    cluster.run("volume", "force-recover", volume.name, "--yes")
    volume.scan()
    volume.write_and_detach(MIB)
    volume.check_promises(disk_was_damaged=True)


@pytest.mark.sanitize
@without_scrub
def test_s9_damaged_data_is_served_from_peer(cluster, create_volume):
    volume = create_volume(size=32 * MIB)
    volume.write_and_detach(2 * JOURNAL_SIZE)
    flush_and_stop(cluster, volume, "node0", "node1")
    for node in ("node0", "node1"):
        path = cluster.get_store_path(node)
        offsets = find_blocks(path, with_client_data=True)
        flip_bits(path, random.sample(offsets, len(offsets) // 10))
    cluster.start("node0", "node1")
    volume.scan()
    volume.write_and_detach(JOURNAL_SIZE)
    volume.scan()
    volume.history.check()


def damage_flushed_blocks(cluster, volume, block_count, *nodes):
    """Fills the volume, and damages every copy that `nodes` have of its first blocks."""
    with connect(volume.get_uri()) as handle:
        handle.pwrite(CLIENT_DATA_SIGNATURE.ljust(BLOCK_SIZE, b"a") * block_count, 0)
        handle.pwrite(b"b" * (volume.size - block_count * BLOCK_SIZE), block_count * BLOCK_SIZE)
    flush_and_stop(cluster, volume, *nodes)
    for path in map(cluster.get_store_path, nodes):
        flip_bits(path, find_blocks(path, with_client_data=True))
    cluster.start(*nodes)


@with_fast_scrub
def test_s9_scrub_repairs_detached_volume(cluster, create_volume):
    volume = create_volume(size=32 * MIB)
    damage_flushed_blocks(cluster, volume, 100, "node0")
    cluster.wait_until(lambda: volume.get_replica("node0")["repaired_block_count"] == 100,
                       "the scrub has repaired every damaged block")
    volume.verify()


@without_scrub
def test_s9_verify_repairs_damaged_replica(cluster, create_volume):
    volume = create_volume(size=32 * MIB)
    damage_flushed_blocks(cluster, volume, 1, "node0")
    volume.wait_until_healthy()
    volume.verify()
    assert volume.get_replica("node0")["repaired_block_count"] == 1


@without_scrub
def test_s9_block_damaged_on_all_replicas_fails_until_overwritten(cluster, create_volume):
    volume = create_volume(size=32 * MIB)
    damage_flushed_blocks(cluster, volume, 1, *NODES)
    with connect(volume.get_uri()) as handle:
        with pytest.raises(nbd.Error) as failure:
            handle.pread(BLOCK_SIZE, 0)
        assert failure.value.errnum == errno.EIO
        assert handle.pread(BLOCK_SIZE, BLOCK_SIZE) == b"b" * BLOCK_SIZE
        assert cluster.run("volume", "verify", volume.name, check=False).returncode == 1
        handle.pwrite(b"c" * BLOCK_SIZE, 0)
        assert handle.pread(BLOCK_SIZE, 0) == b"c" * BLOCK_SIZE
    volume.wait_until_healthy()
    volume.verify()


@pytest.mark.sanitize
@with_fast_scrub
@pytest.mark.parametrize("target", ["payloads", "superblock", "headers_and_checkpoints"])
def test_s9_store_is_damaged_while_its_journal_is_live(cluster, create_volume, target):
    volume = create_volume(size=32 * MIB)
    load = volume.start_load()
    load.wait_for_writes(2 * JOURNAL_SIZE)
    cluster.kill("node0")
    path = cluster.get_store_path("node0")
    offsets = find_blocks(path, with_client_data=target == "payloads")
    flip_bits(path, [0] if target == "superblock" else random.sample(offsets, len(offsets) // 5))
    if cluster.run_dev("start", "node0", check=False).returncode != 0:
        assert target == "headers_and_checkpoints", cluster.read_log("node0")
        cluster.run("node", "format", "--force", path, "--config", cluster.get_config_path("node0"))
    cluster.start("node0")
    volume.wait_until_healthy()
    load.stop()
    cluster.wait_until(
        lambda: cluster.run("volume", "verify", volume.name, check=False).returncode == 0,
        "the replicas are identical")
    volume.check_promises(disk_was_damaged=True)
    volume.check_without_node("node1")


@pytest.mark.root
def test_s7_full_file_systems_delay_writes(new_cluster, create_volume, directory, resources):
    new_cluster.configure(volatile_cache=False)
    for node in NODES:
        mount_point = resources.enter_context(mount_tmpfs(directory / node, 512 * MIB))
        new_cluster.set_store_path(node, mount_point / "store.img")
    new_cluster.start_all()
    volume = create_volume()
    load = volume.start_load(depth=8)
    load.wait_for_writes(MIB)
    fill_file_system(directory / "node0" / "filler")
    load.wait_for_writes(2 * JOURNAL_SIZE)
    for node in ("node1", "node2"):
        fill_file_system(directory / node / "filler")
    load.wait_until_blocked()
    volume.scan()
    for node in NODES:
        (directory / node / "filler").unlink()
    load.wait_for_writes(2 * JOURNAL_SIZE)
    assert load.get_counter("session_count") == 1
    volume.check_promises()


@pytest.mark.root
def test_blank_store_on_a_full_file_system_is_formatted_once_space_is_free(cluster, volume,
                                                                           directory, resources):
    load = volume.start_load()
    load.wait_for_writes(MIB)
    cluster.stop("node0")
    mount_point = resources.enter_context(mount_tmpfs(directory / "node0", 256 * MIB))
    cluster.set_store_path("node0", mount_point / "store.img")
    fill_file_system(mount_point / "filler")
    cluster.start("node0")
    assert "No space left on device" in cluster.run("status", check=False).stdout
    (mount_point / "filler").unlink()
    volume.wait_until_healthy()
    volume.check_promises(disk_was_damaged=True)
