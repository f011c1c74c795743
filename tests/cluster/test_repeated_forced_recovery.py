"""P7: a handover's destination does not continue after a volume's second forced recovery."""

import time

import pytest

from harness.cluster import BLOCK_SIZE, NODES
from harness.volume import connect

REFUSAL_SECONDS = 15


def recover_from_stopped_node2(cluster, hosts):
    cluster.stop("node0", "node1")
    for node in "node0", "node1":
        cluster.get_store_path(node).unlink()
    cluster.start(*NODES)
    hosts.run_volume("force-recover", "--yes")
    hosts.volume.wait_until_healthy()


@pytest.mark.cluster_options(gateways=2)
@pytest.mark.parametrize("was_recovered", [False, True])
def test_destination_does_not_read_older_data(cluster, hosts, was_recovered):
    if was_recovered:
        cluster.stop("node2")
        recover_from_stopped_node2(cluster, hosts)
    with connect(hosts.get_uri()) as handle:
        handle.pwrite(b"a" * BLOCK_SIZE, 0)
    hosts.wait_until_free()
    hosts.volume.wait_until_healthy()
    cluster.stop("node2")
    source = hosts.start_vm()
    source.write(0, "b")
    hosts.run_volume("handover", "start", "--to", "gateway1")
    destination, uri = hosts.start_destination("gateway1")
    source.migrate_to(destination, uri)
    if destination.read(0) != "b":
        pytest.fail("block 0 lacks the source's write before the recovery")

    recover_from_stopped_node2(cluster, hosts)
    request = destination.submit_read(0)
    deadline = time.monotonic() + REFUSAL_SECONDS
    while time.monotonic() < deadline:
        assert request not in destination.list_completions(), (
            f"the guest wrote 'b', and read '{destination.wait_for(request)}'")
        time.sleep(0.2)
