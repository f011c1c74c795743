"""P7: a client opens the volume of a VM that has no record, while the VM's gateway is down."""

import contextlib
import subprocess

import nbd
import pytest

from harness.attachments import VmHosts
from harness.cluster import BLOCK_SIZE, MIB, NODES
from harness.disks import mount_tmpfs
from harness.known_issues import parametrize_trigger
from harness.processes import TIMEOUT_SECONDS
from harness.upgrade import OLD_EXECUTABLE, Upgrade
from test_gateway_restart_beside_unswitched_stores import start_vm_before_switch

WAIT_MESSAGE = "waits until two reachable stores have left format version 1"
TWO_NODES = ("node0", "node2")

pytestmark = pytest.mark.root


class VolumeTakenError(Exception):
    """A running VM has lost its volume without an operator's command."""


@pytest.fixture
def front_end():
    return "vhost-user"


@pytest.fixture
def hosts(new_cluster, create_volume, directory, resources, front_end):
    """Only the controller of release 0.1 holds the switch back."""
    if not OLD_EXECUTABLE.exists():
        pytest.skip("needs scripts/build-releases.sh")
    upgrade = Upgrade(new_cluster)
    with upgrade.use_old_release():
        new_cluster.configure(volatile_cache=False, gateways=2)
        for node in NODES:
            mount_point = resources.enter_context(mount_tmpfs(directory / node, 64 * MIB))
            new_cluster.set_store_path(node, mount_point / "store.img")
        new_cluster.start_all()
    upgrade.restart_new("gateway0", "gateway1", *NODES)
    volume = create_volume(size=8 * MIB)
    with contextlib.closing(VmHosts(new_cluster, volume, directory, front_end)) as hosts:
        yield hosts


def start_owner_and_kill_gateway(hosts, directory, full_nodes):
    owner = start_vm_before_switch(hosts, directory, full_nodes)
    hosts.cluster.kill("gateway0")
    return owner


@contextlib.contextmanager
def start_waiting_writer(hosts):
    """Yields a plain client of gateway1 that waits to write "x" to block 0."""
    with subprocess.Popen(["qemu-io", "-f", "raw", "-c", "write -P 0x78 0 4k",
                           hosts.volume.get_uri("gateway1")]) as writer:
        try:
            hosts.cluster.wait_until(
                lambda: writer.poll() is not None
                or WAIT_MESSAGE in hosts.cluster.read_log("gateway1"), "the writer exits or waits")
            assert writer.poll() is None, "the plain writer did not wait"
            yield writer
        finally:
            writer.kill()


@pytest.mark.parametrize("front_end, full_nodes", [("nbd", TWO_NODES), ("vhost-user", NODES)])
def test_vm_reconnects_beside_a_waiting_writer(hosts, directory, full_nodes):
    owner = start_owner_and_kill_gateway(hosts, directory, full_nodes)
    assert hosts.read_block(0, "--gateway", "gateway1") == "a"
    with start_waiting_writer(hosts) as writer:
        hosts.cluster.start("gateway0")
        assert owner.read(0) == "a"
        assert writer.wait(TIMEOUT_SECONDS) != 0
    assert owner.read(0) == "a"


def test_vm_reconnects_beside_a_waiting_vm(hosts, directory):
    owner = start_owner_and_kill_gateway(hosts, directory, TWO_NODES)
    second_vm = hosts.start_vm("gateway1")
    request = second_vm.submit_write(0, "x")
    hosts.cluster.wait_until(lambda: WAIT_MESSAGE in hosts.cluster.read_log("gateway1"),
                             "the second VM waits")
    hosts.cluster.start("gateway0")
    assert owner.read(0) == "a"
    for node in TWO_NODES:
        (directory / node / "filler").unlink()
    hosts.wait_for_attachment("gateway0", owner)
    assert request not in second_vm.list_completions()
    assert owner.read(0) == "a"


def test_write_in_the_session_of_a_reader_waits(hosts, directory):
    owner = start_owner_and_kill_gateway(hosts, directory, TWO_NODES)
    reader = nbd.NBD()
    reader.connect_uri(hosts.get_uri("--gateway", "gateway1", "--read-only"))
    assert reader.pread(BLOCK_SIZE, 0) == b"a" * BLOCK_SIZE
    with start_waiting_writer(hosts):
        hosts.cluster.start("gateway0")
        assert owner.read(0) == "a"


@parametrize_trigger("is_gateway_down", "the first record cannot name a disconnected VM",
                     VolumeTakenError)
def test_vm_keeps_its_volume_when_the_stores_switch(hosts, directory, is_gateway_down):
    owner = start_owner_and_kill_gateway(hosts, directory, TWO_NODES)
    with start_waiting_writer(hosts) as writer:
        if not is_gateway_down:
            hosts.cluster.start("gateway0")
            assert owner.read(0) == "a"
        for node in TWO_NODES:
            (directory / node / "filler").unlink()
        has_written = writer.wait(TIMEOUT_SECONDS) == 0
    if is_gateway_down:
        hosts.cluster.start("gateway0")
    if has_written:
        owner.assert_blocked(owner.submit_read(0))
        assert "no longer attached to this VM" in hosts.wait_until_waiting(owner)
        raise VolumeTakenError(f"a plain client wrote the volume of running process {owner.pid}")
    assert owner.read(0) == "a"
