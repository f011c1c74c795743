"""`volume verify` waits for a replica that lacks a write, and both peers miss one survey."""

import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor

import nbd

from harness.cluster import BLOCK_SIZE, MIB

VERIFY_START_SECONDS = 3
# Longer than two surveys that time out.
PAUSE_SECONDS = 5


def test_verify_fails_if_a_replica_lacks_a_write(cluster, create_volume):
    volume = create_volume(size=MIB)
    handle = nbd.NBD()
    handle.connect_uri(volume.get_uri())
    handle.pwrite(b"a" * BLOCK_SIZE, 0)
    volume.wait_until_healthy()
    cluster.stop("controller0", "node2")
    gateway_pid = cluster.get_pid("gateway0")
    handle.pwrite(b"b" * BLOCK_SIZE, 0)
    os.kill(gateway_pid, signal.SIGSTOP)  # Before it tells the replicas of the commit.
    cluster.kill("gateway0")
    cluster.start("node2")

    with ThreadPoolExecutor() as executor:
        verification = executor.submit(cluster.run, "volume", "verify", volume.name, check=False)
        time.sleep(VERIFY_START_SECONDS)
        cluster.pause("node0", "node1")
        time.sleep(PAUSE_SECONDS)
        cluster.resume("node0", "node1")
        result = verification.result()
    assert result.returncode == 1, result.stdout
