"""Commands that refuse an attached volume, run before its plain client has claimed it again."""

import time

import nbd
import pytest

from harness.cluster import BLOCK_SIZE, MIB, NODES
from harness.volume import connect

ATTEMPT_COUNT = 3


@pytest.mark.parametrize("arguments", [["delete", "--yes"], ["set", "--read-only"], ["detach"]],
                         ids=["delete", "set", "detach"])
@pytest.mark.parametrize("restarts_nodes", [False, True])
def test_volume_of_a_connected_client_is_refused(cluster, volume, arguments, restarts_nodes):
    def run_until_decided():
        result = cluster.run("volume", *arguments, volume.name, check=False)
        return result if result.returncode == 0 or "is attached by" in result.stderr else None

    handle = nbd.NBD()
    handle.connect_uri(volume.get_uri())
    for _ in range(ATTEMPT_COUNT):
        handle.pwrite(b"a" * BLOCK_SIZE, MIB)
        volume.wait_until_healthy()
        if restarts_nodes:
            cluster.kill(*NODES)
            time.sleep(4)  # The gateway's reconnect delay reaches its maximum.
            cluster.start(*NODES, wait=False)
        result = cluster.wait_until(run_until_decided, "the command succeeds or is refused", 0.001)
        assert result.returncode == 1, result.stdout


def test_free_volume_is_deleted_right_after_its_nodes_restart(cluster, volume):
    with connect(volume.get_uri()) as handle:
        handle.pwrite(b"a" * BLOCK_SIZE, 0)
    cluster.kill(*NODES)
    cluster.start(*NODES)
    cluster.run("volume", "delete", volume.name, "--yes")
