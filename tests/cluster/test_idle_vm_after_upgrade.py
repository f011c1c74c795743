"""P7: a second client opens the volume of an NBD VM that has been idle since release 0.1."""

import contextlib

import nbd
import pytest

from harness.cluster import BLOCK_SIZE, NODES
from harness.known_issues import parametrize_trigger
from harness.upgrade import RELEASE_0_1, Upgrade
from harness.volume import connect


class VolumeTakenError(Exception):
    """A running VM has lost its volume without an operator's command."""


@pytest.fixture
def upgrade(new_cluster):
    if not RELEASE_0_1.executable.exists():
        pytest.skip("needs scripts/build-releases.sh")
    upgrade = Upgrade(new_cluster, RELEASE_0_1)
    with upgrade.use_old_release():
        new_cluster.configure(gateways=2)
        new_cluster.start_all()
    return upgrade


@pytest.fixture
def cluster(upgrade):
    return upgrade.cluster


@pytest.mark.parametrize("front_end", ["nbd"])
@parametrize_trigger("is_idle", "QEMU reconnects only for a request", VolumeTakenError)
def test_vm_keeps_its_volume_after_the_switch(upgrade, hosts, is_idle):
    vm = hosts.start_vm()
    vm.write(0, "a")
    upgrade.restart_new(*upgrade.list_servers())
    upgrade.wait_for_switch(list(NODES))
    if not is_idle:
        assert vm.read(0) == "a"
        hosts.wait_for_attachment("gateway0", vm)
    uri = hosts.get_uri("--gateway", "gateway1")
    with contextlib.suppress(nbd.Error), connect(uri) as handle:
        handle.pwrite(b"x" * BLOCK_SIZE, 0)
        raise VolumeTakenError(f"a plain client wrote the volume of running process {vm.pid}")
    assert vm.read(0) == "a"
    vm.write(0, "b")
