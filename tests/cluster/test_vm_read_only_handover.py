"""Read-only clients at a handover's destination, which the ownership record omits."""

import nbd
import pytest

from harness.cluster import BLOCK_SIZE
from harness.scripted_vm import get_start_error
from harness.volume import connect

pytestmark = [pytest.mark.cluster_options(gateways=2),
              pytest.mark.parametrize("front_end", ["nbd"])]


@pytest.fixture
def migrated_vm(hosts, directory):
    """Its source has exited, and the handover is open."""
    hosts.write_from_other_vm("a")
    source = hosts.start_vm(options=["--read-only"])
    assert source.read(0) == "a"
    hosts.run_volume("handover", "start", "--to", "gateway1")
    uri = f"unix:{directory}/migration"
    vm = hosts.start_vm("gateway1", ["--read-only"], ["-incoming", uri])
    source.migrate_to(vm, uri)
    source.kill()
    hosts.wait_until_free()
    return vm


def test_second_vm_does_not_displace_a_read_only_destination(hosts, migrated_vm):
    assert f"VM process {migrated_vm.pid}" in get_start_error(hosts.get_arguments("gateway1"))
    assert migrated_vm.read(0) == "a"


def test_read_only_destination_does_not_read_after_a_writer(hosts, migrated_vm):
    hosts.run_volume("takeover", "--to", "gateway0", "--yes")
    with connect(hosts.get_uri("--gateway", "gateway0")) as handle:
        handle.pwrite(b"b" * BLOCK_SIZE, 0)
    migrated_vm.assert_blocked(migrated_vm.submit_read(0))


@pytest.mark.parametrize("gateway", ["gateway0", "gateway1"])
def test_read_only_destination_excludes_plain_writers(hosts, migrated_vm, gateway):
    assert hosts.is_plain_client_refused("--gateway", gateway)
    assert migrated_vm.read(0) == "a"


def test_reader_excludes_a_vm_after_a_takeover(hosts):
    hosts.write_from_other_vm("a")
    hosts.run_volume("takeover", "--to", "gateway1", "--yes")
    reader = nbd.NBD()
    reader.connect_uri(hosts.get_uri("--gateway", "gateway1", "--read-only"))
    assert "is attached by" in get_start_error(hosts.get_arguments("gateway1"))
    assert reader.pread(1, 0) == b"a"
