"""The source's gateway stops while QEMU copies the memory of a vhost-user guest."""

import pytest

from harness.cluster import NODES

pytestmark = [pytest.mark.cluster_options(gateways=2),
              pytest.mark.parametrize("front_end", ["vhost-user"])]


def complete_read_in_pre_copy(cluster, hosts, gateway="gateway1"):
    """Returns the source, the destination, and a read of "a" whose page was sent before it."""
    source = hosts.start_owner()
    source.fill_memory()
    hosts.run_volume("handover", "start", "--to", gateway)
    destination, uri = hosts.start_destination(gateway)
    cluster.wait_until(lambda: hosts.volume.get_info()["destination"], "it is recorded")
    source.write(1, "b")
    cluster.pause(*NODES)  # Only the gateway writes the request's pages during pre-copy.
    request = source.submit_read(0)
    source.start_migration(uri, bytes_per_second=1 << 20)
    cluster.wait_until(
        lambda: source.execute("query-migrate").get("ram", {}).get("transferred", 0) > 1 << 20,
        "the request's pages have been sent")
    cluster.resume(*NODES)
    assert source.wait_for(request) == "a"
    return source, destination, request


def stop_gateway_after_read_in_pre_copy(cluster, hosts):
    source, destination, request = complete_read_in_pre_copy(cluster, hosts)
    cluster.kill("gateway0")
    return source, destination, request


def complete_migration(source, destination):
    assert source.execute("query-migrate")["status"] == "active"
    source.execute("migrate-set-parameters", **{"max-bandwidth": 1 << 40})
    for vm in (source, destination):
        vm.wait_for_migration("completed")


def test_completed_read_migrates_after_a_restart(cluster, hosts, qemu_version):
    source, destination, request = stop_gateway_after_read_in_pre_copy(cluster, hosts)
    cluster.start("gateway0")
    assert source.read(1) == "b"
    complete_migration(source, destination)
    assert destination.wait_for(request) == "a"
    destination.write(2, "c")


@pytest.mark.parametrize("remedy", ["resume_source", "reset_guest"])
def test_guest_that_may_have_lost_pages_is_refused(cluster, hosts, qemu_version, remedy):
    source, destination, _ = stop_gateway_after_read_in_pre_copy(cluster, hosts)
    complete_migration(source, destination)
    write = destination.submit_write(0, "x")
    destination.assert_blocked(write)
    assert "guest memory may lack data" in hosts.wait_until_waiting(destination)
    assert "VMs waiting for a volume" in cluster.run("status", check=False).stdout
    if remedy == "resume_source":
        destination.kill()
        source.execute("cont")
        vm = source
    else:
        source.kill()
        destination.execute("system_reset")
        destination.execute("query-status")  # The reset precedes the next command.
        destination.start_driver()
        destination.assert_blocked(destination.submit_read(0))
        destination.kill()
        vm = hosts.start_vm("gateway1")
    cluster.start("gateway0")
    assert vm.read(0) == "a"
    vm.write(0, "c")
