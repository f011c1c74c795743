"""N4: a connected plain client keeps its volume through a pause of all nodes."""

import concurrent.futures
import time

import nbd
import pytest

from harness.cluster import BLOCK_SIZE, NODES
from harness.volume import connect

pytestmark = pytest.mark.cluster_options(gateways=2)


def test_other_gateway_is_refused_after_a_pause_of_the_nodes(cluster, volume):
    def try_other_gateway():
        try:
            with connect(volume.get_uri("gateway1")):
                return True
        except nbd.Error:
            return False

    owner = nbd.NBD()
    owner.connect_uri(volume.get_uri())
    for _ in range(3):
        owner.pwrite(b"a" * BLOCK_SIZE, 0)
        with concurrent.futures.ThreadPoolExecutor() as executor:
            cluster.pause(*NODES)
            has_attached = executor.submit(try_other_gateway)
            time.sleep(8)  # Longer than a connection's silence timeout.
            cluster.pause("gateway0")  # The other gateway reaches the nodes first.
            cluster.resume(*NODES)
            time.sleep(0.6)
            cluster.resume("gateway0")
        assert not has_attached.result()
