"""Read-only and `--live` disks."""

import nbd
import pytest

from harness.attachments import IN_USE, on_either_host, on_nbd, on_qemu_10, on_vhost_user
from harness.cluster import BLOCK_SIZE
from harness.processes import run_command
from harness.scripted_vm import get_start_error, get_vm_arguments
from harness.volume import connect

pytestmark = pytest.mark.cluster_options(gateways=2)


@pytest.mark.sanitize
def test_reading_beside_a_vm_is_an_explicit_choice(cluster, hosts, directory):
    with connect(hosts.get_uri("--read-only")):  # A copy is running.
        hosts.assert_second_vm_is_refused("gateway0", "attached by gateway0")
    vm = hosts.start_owner()
    copy = run_command("qemu-img", "convert", hosts.get_uri("--read-only"), directory / "copy",
                       check=False)
    assert copy.returncode != 0 and "--live" in copy.stderr
    handle = nbd.NBD()
    handle.connect_uri(hosts.get_uri("--live"))
    vm.write(0, "b")
    assert handle.is_read_only() and handle.pread(BLOCK_SIZE, 0) == b"b" * BLOCK_SIZE
    vm.kill()
    hosts.wait_until_free()  # The reader does not prolong the attachment.


def test_readers_exclude_a_writer_while_their_gateway_is_down(cluster, hosts):
    hosts.start_owner().kill()
    readers = [hosts.start_reader(gateway) for gateway in ("gateway0", "gateway0", "gateway1")]
    assert hosts.is_plain_client_refused() and hosts.read_block(0, "--read-only") == "a"
    readers.pop().kill()
    hosts.wait_for_holders(*readers)
    cluster.kill("gateway0")
    assert hosts.is_plain_client_refused("--gateway", "gateway1")
    hosts.assert_second_vm_is_refused("gateway1", IN_USE)
    cluster.start("gateway0")
    assert [reader.read(0) for reader in readers] == ["a", "a"]


def test_reader_does_not_return_after_a_takeover_and_a_writer(cluster, hosts):
    hosts.write_from_other_vm("a")
    reader = hosts.start_reader()
    cluster.kill("gateway0")
    hosts.run_volume("takeover", "--to", "gateway1", "--yes")
    hosts.write_from_other_vm("b", "gateway1")
    hosts.run_volume("handover", "end")
    cluster.start("gateway0")
    hosts.assert_refused(reader, reader.submit_read(0))


@on_nbd
def test_reader_continues_after_a_restart_and_an_inspection(hosts):
    hosts.write_from_other_vm("a")
    reader = hosts.start_reader()
    hosts.restart_gateway()
    run_command("qemu-img", "info", hosts.get_uri(), check=False)
    assert reader.read(0) == "a"


@on_nbd
@pytest.mark.parametrize("restarts_gateway,option",
                         [(False, "--read-only"), (True, "--read-only"), (True, "--live")])
def test_read_only_vm_continues_beside_a_plain_reader(cluster, hosts, restarts_gateway, option):
    hosts.write_from_other_vm("a")
    hosts.run_volume("set", "--read-only")
    vm = hosts.start_vm()
    assert vm.read(0) == "a"
    if restarts_gateway:
        hosts.restart_gateway()
    with connect(hosts.get_uri(option, "--gateway", "gateway0")):
        request = vm.submit_read(0)
        vm.wait_for(request)


@on_qemu_10
@on_either_host
def test_one_of_two_readers_migrates(hosts, qemu_version, gateway):
    hosts.write_from_other_vm("a")
    source, second_vm = hosts.start_reader(), hosts.start_reader()
    destination = hosts.migrate_vm(source, options=["--read-only"])
    source.kill()
    hosts.wait_for_holders(second_vm, destination)
    hosts.restart_gateway(gateway)
    assert destination.read(0) == second_vm.read(0) == "a"

    second_vm.kill()
    assert hosts.is_plain_client_refused("--gateway", "gateway0")
    hosts.assert_second_vm_is_refused("gateway0", IN_USE)
    assert destination.read(0) == "a"


@pytest.mark.parametrize("is_completed", [False, True])
def test_reader_keeps_its_disk_after_the_volume_has_become_writable(hosts, is_completed):
    hosts.write_from_other_vm("a")
    hosts.run_volume("set", "--read-only")
    vm = source = hosts.start_vm()
    assert source.read(0) == "a"
    hosts.run_volume("set", "--writable")
    hosts.run_volume("handover", "start", "--to", "gateway1")
    destination, uri = hosts.start_destination()
    hosts.restart_gateway()
    assert source.read(0) == "a"
    if is_completed:
        source.migrate_to(destination, uri)
        source.kill()
        vm = destination
    else:
        destination.kill()
    hosts.run_volume("handover", "end")
    assert vm.read(0) == "a"


@on_vhost_user
@pytest.mark.parametrize("writer_gateway", ["gateway0", "gateway1"])
def test_read_only_disk_starts_after_a_gateway_restart(cluster, hosts, writer_gateway):
    hosts.write_from_other_vm("a", writer_gateway)
    vm = hosts.start_vm(options=["--read-only"], starts_driver=False)
    vm.execute("query-status")
    cluster.kill("gateway0")
    cluster.wait_until(lambda: not vm.is_connected(), "QEMU has seen the disconnect")
    cluster.start("gateway0")
    # QEMU 7.2 never starts a device whose driver starts while its socket is disconnected.
    cluster.wait_until(vm.is_connected, "QEMU has reconnected")
    vm.start_driver()
    request = vm.submit_read(0)
    vm.wait_for(request)


@on_nbd
def test_reader_excludes_a_vm_after_a_takeover(hosts):
    hosts.write_from_other_vm("a")
    hosts.run_volume("takeover", "--to", "gateway1", "--yes")
    reader = nbd.NBD()
    reader.connect_uri(hosts.get_uri("--gateway", "gateway1", "--read-only"))
    assert "is attached by" in get_start_error(hosts.get_arguments("gateway1"))
    assert reader.pread(1, 0) == b"a"


@on_vhost_user
@pytest.mark.parametrize("is_read_only", [False, True])
def test_live_disk_reads_beside_a_vm(hosts, is_read_only):
    hosts.write_from_other_vm("a")
    observed_vm = hosts.start_vm(options=["--read-only"] if is_read_only else [])
    assert observed_vm.read(0) == "a"
    live_vm = hosts.start_vm(options=["--live"])
    assert live_vm.read(0) == "a"
    observed_vm.kill()
    hosts.wait_until_free()
    assert hosts.start_vm().read(0) == "a"
    assert live_vm.read(0) == "a"


@on_vhost_user
@pytest.mark.parametrize("has_unfinished_read", [False, True])
def test_live_reader_exits_after_the_owner(hosts, has_unfinished_read):
    owner = hosts.start_owner()
    reader = hosts.start_vm(options=["--live"])
    assert reader.read(0) == "a"
    if has_unfinished_read:
        hosts.run_volume("set", "--iops", "1")  # Keeps the reads in flight.
        for block in range(5):
            reader.submit_read(block)
        reader.wait_for(reader.submit_flush())
    owner.kill()
    hosts.wait_until_free()
    reader.terminate_process()


@on_nbd
@pytest.mark.parametrize("is_owner_idle", [False, True])
def test_live_reader_continues_after_a_gateway_restart(hosts, is_owner_idle):
    owner = hosts.start_owner()
    reader = hosts.start_vm(options=["--live"])
    assert reader.read(0) == "a"
    hosts.restart_gateway()
    request = reader.submit_read(0)
    if not is_owner_idle:
        assert owner.read(0) == "a"
    assert reader.wait_for(request) == "a"
    owner.write(0, "b")
    assert reader.read(0) == "b"
    owner.kill()
    hosts.wait_until_free()


@on_nbd
def test_live_reader_does_not_readmit_a_detached_vm(hosts):
    owner = hosts.start_owner()
    hosts.restart_gateway()
    hosts.run_volume("detach", "--force")
    hosts.write_from_other_vm("b")
    assert hosts.read_block(0, "--live") == "b"
    hosts.assert_refused(owner, owner.submit_write(0, "c"))
    assert hosts.read_block(0, "--live") == "b"


@on_nbd
@pytest.mark.parametrize("is_vm_idle", [False, True])
def test_live_disk_continues_beside_a_read_only_vm(hosts, is_vm_idle):
    hosts.write_from_other_vm("a")
    vm = hosts.start_vm(options=["--read-only"])
    reader = hosts.start_vm(options=["--live"])
    hosts.restart_gateway()
    request = reader.submit_read(0)
    if not is_vm_idle:
        assert vm.read(0) == "a"
    assert reader.wait_for(request) == "a"


@pytest.mark.parametrize("observer_front_end", ["nbd", "vhost-user"])
@pytest.mark.parametrize("resumes_source", [False, True])
def test_live_reader_does_not_affect_a_migration(cluster, hosts, observer_front_end,
                                                 resumes_source):
    source = hosts.start_owner()
    observer = hosts.start_qemu(
        get_vm_arguments(cluster, hosts.volume.name, observer_front_end, options=["--live"]))
    assert observer.read(0) == "a"
    destination = hosts.migrate_vm(source)
    assert observer.read(0) == "a"
    hosts.save_vm(observer)
    observer.kill()
    if resumes_source:
        source.execute("cont")
    winner, loser = (source, destination) if resumes_source else (destination, source)
    winner.write(0, "b")
    loser.execute("cont")
    hosts.assert_fenced(loser)
    assert winner.read(0) == "b"
