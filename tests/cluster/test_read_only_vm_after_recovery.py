"""P7: a read-only VM does not continue on a volume whose forced recovery has lost what it read."""

import pytest

from harness.cluster import BLOCK_SIZE
from harness.volume import connect


@pytest.mark.parametrize("is_read_only", [False, True])
def test_vm_does_not_read_older_data_after_a_forced_recovery(cluster, hosts, is_read_only):
    with connect(hosts.get_uri()) as handle:
        handle.pwrite(b"a" * BLOCK_SIZE, 0)
        hosts.volume.wait_until_healthy()
        cluster.stop("node2")
        handle.pwrite(b"b" * BLOCK_SIZE, 0)
    hosts.wait_until_free()
    vm = hosts.start_vm(options=["--read-only"] if is_read_only else [])
    if vm.read(0) != "b":
        pytest.fail("block 0 lacks the last write before the recovery")

    cluster.stop("node0", "node1")
    for node in "node0", "node1":
        cluster.get_store_path(node).unlink()
    cluster.start("node0", "node1", "node2")
    hosts.run_volume("force-recover", "--yes")
    request = vm.submit_read(0)
    cluster.wait_until(
        lambda: request in vm.list_completions() or hosts.volume.get_info()["waiting_vms"],
        "the read completes or the VM is refused")
    # `waiting_vms` also lists a vhost-user VM for the second before a successful attach.
    vm.assert_blocked(request)
