"""P7: a VM that reconnects right after `force-recover` reads nothing under an open handover."""

import pytest

from harness.cluster import NODES


@pytest.mark.cluster_options(gateways=2)
@pytest.mark.parametrize("front_end", ["nbd"])
@pytest.mark.parametrize("has_handover", [False, True])
def test_running_vm_does_not_read_older_data(cluster, hosts, has_handover):
    source = hosts.start_owner()
    hosts.volume.wait_until_healthy()
    cluster.stop("node2")
    source.kill()
    hosts.wait_until_free()
    if has_handover:
        hosts.run_volume("takeover", "--to", "gateway1", "--yes")
    vm = hosts.start_vm("gateway1")
    vm.write(0, "b")
    cluster.stop("node0", "node1")
    for node in "node0", "node1":
        cluster.get_store_path(node).unlink()
    cluster.start(*NODES)
    hosts.run_volume("force-recover", "--yes")
    cluster.pause("node2")  # So only the two new replicas answer the first sample.
    request = vm.submit_read(0)
    vm.assert_blocked(request)
    cluster.resume("node2")
    vm.assert_blocked(request)
