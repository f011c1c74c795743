"""`volume verify` waits for a replica that lacks a write, while a replica cannot serve."""

import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor

import nbd
import pytest

from harness.cluster import BLOCK_SIZE, MIB

VERIFY_START_SECONDS = 3
# Longer than two surveys that time out.
PAUSE_SECONDS = 5


def write_and_kill_gateway(cluster, handle):
    gateway_pid = cluster.get_pid("gateway0")
    handle.pwrite(b"b" * BLOCK_SIZE, 0)
    os.kill(gateway_pid, signal.SIGSTOP)  # Before it tells the replicas of the commit.
    cluster.kill("gateway0")


def assert_result_matches_health(volume, result):
    """The signal races with the gateway, so success is correct if every replica is current."""
    is_correct_success = result.returncode == 0 and volume.get_info()["health"] == "ok"
    assert result.returncode == 1 or is_correct_success, result


def test_verify_fails_if_a_replica_lacks_a_write(cluster, create_volume):
    volume = create_volume(size=MIB)
    handle = nbd.NBD()
    handle.connect_uri(volume.get_uri())
    handle.pwrite(b"a" * BLOCK_SIZE, 0)
    volume.wait_until_healthy()
    cluster.stop("controller0", "node2")
    write_and_kill_gateway(cluster, handle)
    cluster.start("node2")

    with ThreadPoolExecutor() as executor:
        verification = executor.submit(cluster.run, "volume", "verify", volume.name, check=False)
        time.sleep(VERIFY_START_SECONDS)
        cluster.pause("node0", "node1")
        time.sleep(PAUSE_SECONDS)
        cluster.resume("node0", "node1")
        result = verification.result()
    assert_result_matches_health(volume, result)


@pytest.mark.cluster_options(resync_bytes_per_second="1M")
def test_verify_fails_if_a_resyncing_replica_lacks_a_write(cluster, create_volume):
    volume = create_volume(size=8 * MIB)
    handle = nbd.NBD()
    handle.connect_uri(volume.get_uri())
    handle.pwrite(b"a" * BLOCK_SIZE, 0)
    volume.wait_until_healthy()
    cluster.stop("controller0", "node2")
    for index in range(400):  # More than the journal retains.
        handle.pwrite(b"c" * MIB, index % 8 * MIB)
    cluster.start("node2")
    cluster.wait_until(lambda: "resyncing" in cluster.run("volume", "info", volume.name).stdout,
                       "node2 resyncs")
    cluster.stop("node2")
    write_and_kill_gateway(cluster, handle)
    cluster.start("node2")
    assert_result_matches_health(volume, cluster.run("volume", "verify", volume.name, check=False))
