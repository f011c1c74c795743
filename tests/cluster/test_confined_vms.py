"""P7 and P8 together: the attachments of VMs at confined gateways."""

import pytest

from harness.access import get_grants, start_confined_cluster


@pytest.fixture
def cluster(new_cluster):
    return start_confined_cluster(new_cluster)


@pytest.fixture
def source(hosts):
    hosts.run_volume("attach", "--to", "gateway0")
    return hosts.start_owner()


def start_standby_vm(hosts, source):
    hosts.run_volume("handover", "start", "--to", "gateway1")
    destination = hosts.start_running_destination(source, "gateway1")
    assert destination.read(0) == "a"
    return destination


@pytest.mark.parametrize("step", ["first_write", "takeover", "source_exit"])
def test_grant_moves_with_the_attachment(cluster, hosts, source, step):
    if step == "first_write":
        hosts.run_volume("handover", "start", "--to", "gateway1")
        destination, uri = hosts.start_destination("gateway1")
        cluster.wait_until(lambda: hosts.volume.get_info()["destination"], "it is recorded")
        source.migrate_to(destination, uri)
        assert destination.read(0) == "a"
        hosts.write_after_migration(destination, 0, "b", source.kill)
    else:
        destination = start_standby_vm(hosts, source)
    if step == "takeover":
        hosts.run_volume("takeover", "--to", "gateway1", "--yes")  # The source was paused.
        destination.write(0, "b")
    source.kill()
    hosts.run_volume("handover", "end")
    assert get_grants(cluster, hosts.volume.name) == ["gateway1"]
    assert destination.read(0) == ("a" if step == "source_exit" else "b")
    destination.write(0, "c")
    hosts.wait_for_attachment("gateway1", destination)
    destination.kill()
    hosts.wait_until_free()


def test_failed_migration_ends_the_grant_that_it_added(cluster, hosts, source):
    start_standby_vm(hosts, source).kill()
    hosts.run_volume("handover", "end")
    assert get_grants(cluster, hosts.volume.name) == ["gateway0"]
    source.write(0, "b")


def test_destination_succeeds_a_source_that_exits_after_the_end(cluster, hosts, source):
    destination = start_standby_vm(hosts, source)
    result = cluster.run("volume", "handover", "end", hosts.volume.name)
    assert "neither VM has exited" in result.stderr
    source.kill()
    destination.write(0, "b")
    hosts.wait_for_attachment("gateway1", destination)
    cluster.wait_until(lambda: get_grants(cluster, hosts.volume.name) == ["gateway1"],
                       "the source's grant ends")


def test_write_of_the_source_after_the_end_fences_the_destination(cluster, hosts, source):
    destination = start_standby_vm(hosts, source)
    hosts.run_volume("handover", "end")
    source.write(0, "b")
    source.kill()
    hosts.wait_until_free()
    request = destination.submit_write(0, "x")
    cluster.wait_until(lambda: "cannot attach it again" in cluster.read_log("gateway1"),
                       "the destination is refused")
    destination.assert_blocked(request)
    assert hosts.read_block(0, "--gateway", "gateway0") == "b"


def test_vm_that_was_detached_by_force_stays_out_after_a_new_grant(cluster, hosts, source):
    hosts.run_volume("detach", "--force")
    hosts.run_volume("attach", "--to", "gateway0")
    request = source.submit_write(0, "x")
    cluster.wait_until(lambda: "cannot attach it again" in cluster.read_log("gateway0"),
                       "the VM is refused")
    source.assert_blocked(request)
    assert hosts.start_vm().read(0) == "a"
