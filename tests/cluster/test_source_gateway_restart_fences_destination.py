"""V17: a migration that completes during a restart of the source's gateway keeps its disk."""

import pytest

from test_vm_switchover import migrate_without_switchover, start_handover, submit_waiting_write

pytestmark = [pytest.mark.cluster_options(gateways=2),
              pytest.mark.parametrize("front_end", ["vhost-user"])]


def test_queued_writes_of_a_migrated_source_fence_nothing(cluster, hosts, qemu_version):
    hosts.run_volume("set", "--iops", "3")  # The source's writes outlast the destination's `cont`.
    source = hosts.start_owner()
    destination, uri = start_handover(hosts, arguments=["-S"])
    cluster.stop("gateway0")
    requests = [source.submit_write(block, "b") for block in range(28)]
    source.migrate_to(destination, uri)
    cluster.start("gateway0")
    source.wait_for(requests[0])
    destination.execute("cont")
    source.wait_for(requests[-1])
    assert source.execute("query-status")["status"] == "postmigrate"
    hosts.run_volume("set", "--iops", "1000")
    source.terminate_process()
    destination.wait_for(requests[-1])
    destination.write(0, "c")


def test_resume_after_the_queued_writes_fences_the_destination(cluster, hosts, qemu_version):
    source = hosts.start_owner()
    destination, uri = start_handover(hosts, arguments=["-S"])
    cluster.stop("gateway0")
    queued_request = source.submit_write(0, "b")
    source.migrate_to(destination, uri)
    cluster.start("gateway0")
    source.wait_for(queued_request)
    submit_waiting_write(hosts, destination, "x")
    source.execute("cont")
    source.write(0, "c")
    source.kill()
    hosts.wait_until_free()
    destination.assert_blocked(queued_request)
    assert hosts.read_block(0, "--read-only") == "c"
    hosts.run_volume("handover", "end")
    assert hosts.read_block(0) == "c"


# QEMU 7.2 does not reconnect a disk that was resumed without its gateway.
@pytest.mark.parametrize("qemu_version", [10], indirect=True)
def test_write_queued_after_a_resume_fences_the_destination(cluster, hosts, qemu_version):
    source, destination = migrate_without_switchover(hosts)
    waiting_request = submit_waiting_write(hosts, destination, "x")
    cluster.stop("gateway0")
    source.execute("cont")
    queued_request = source.submit_write(0, "b")
    source.fill_memory()
    source.start_migration("exec:cat >/dev/null", bytes_per_second=1 << 16)
    cluster.start("gateway0")
    source.wait_for(queued_request)
    source.kill()
    destination.assert_blocked(waiting_request)
