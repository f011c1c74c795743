"""`force-recover` from a replica that has missed the completion of a takeover."""

import pytest

from harness.cluster import NODES


@pytest.mark.cluster_options(gateways=2)
def test_vm_boots_at_the_destination(cluster, hosts):
    source = hosts.start_vm()
    source.write(0, "a")
    hosts.volume.wait_until_healthy()
    cluster.stop("node2")
    source.kill()
    hosts.wait_until_free()
    hosts.run_volume("takeover", "--to", "gateway1", "--yes")
    cluster.stop("node0", "node1")
    for node in "node0", "node1":
        cluster.get_store_path(node).unlink()
    cluster.start(*NODES)
    hosts.run_volume("force-recover", "--client-stopped", "--yes")

    destination = hosts.start_vm("gateway1")
    destination.write(1, "b")
    assert destination.read(1) == "b"
