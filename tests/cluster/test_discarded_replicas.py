"""The replicas that `volume force-recover` discards must not serve a client again."""

import contextlib
import shutil

import nbd
import pytest

from harness.cluster import BLOCK_SIZE, MIB
from harness.network import CONTROL_HOST, Network
from harness.volume import connect

OLD_CONTENT = b"o" * BLOCK_SIZE
NEW_CONTENT = b"n" * BLOCK_SIZE
REJECT = "meta l4proto tcp reject with tcp reset"


def list_nodes(volume):
    return [replica["node"] for replica in volume.get_info()["replicas"]]


def write_block(volume, content):
    with connect(volume.get_uri()) as handle:
        handle.pwrite(content, 0)
    volume.wait_until_healthy()


@pytest.mark.cluster_options(nodes=5)
@pytest.mark.parametrize("has_controller", [True, False])
def test_restore_of_etcd_from_before_the_recovery(cluster, create_volume, directory,
                                                  has_controller):
    volume = create_volume(size=4 * MIB)
    write_block(volume, OLD_CONTENT)
    survivor, *discarded = list_nodes(volume)
    data, backup = cluster.directory / "etcd0" / "data", directory / "backup"
    cluster.stop(*discarded, "etcd0")
    shutil.copytree(data, backup)
    cluster.start("etcd0")
    cluster.run("volume", "force-recover", volume.name, "--client-stopped", "--yes")
    write_block(volume, NEW_CONTENT)
    generation = volume.get_info()["generation"]

    names = [name for name in cluster.list_processes() if name != survivor]
    cluster.stop(survivor, *(name for name in reversed(names) if name not in discarded))
    shutil.rmtree(data)
    backup.rename(data)
    cluster.start(*(name for name in names if name != "controller0"))
    if has_controller:
        cluster.start("controller0")
        cluster.wait_until(lambda: volume.get_info()["generation"] >= generation,
                           "the record is rewritten")
    # The survivor is down, and may know of a later recovery.
    with pytest.raises(nbd.Error), connect(volume.get_uri()) as handle:
        handle.pread(BLOCK_SIZE, 0)
    cluster.run("catalog", "rebuild", "--ignore-absent-stores")
    with connect(volume.get_uri()) as handle:
        assert handle.pread(BLOCK_SIZE, 0) == NEW_CONTENT


@pytest.mark.root
@pytest.mark.parametrize("verdict", ["drop", pytest.param(REJECT, id="reject")])
def test_client_that_reaches_the_other_two_replicas(new_cluster, resources, create_volume, verdict):
    cluster = new_cluster
    cluster.configure(nodes=5)
    network = resources.enter_context(contextlib.closing(Network()))
    network.start_cluster(cluster)
    volume = create_volume(size=4 * MIB)
    survivor, *others = list_nodes(volume)
    with connect(volume.get_uri()) as handle:
        handle.pwrite(OLD_CONTENT, 0)
        network.partition([survivor], ["gateway0", *others])
        network.drop_packets([CONTROL_HOST], others, verdict)
        recovery = cluster.run("volume", "force-recover", volume.name, "--yes", check=False)
        handle.pwrite(NEW_CONTENT, 0)
    network.heal()
    volume.wait_until_healthy()
    with connect(volume.get_uri()) as handle:
        assert handle.pread(BLOCK_SIZE, 0) == NEW_CONTENT
    assert "--client-stopped" in recovery.stderr


@pytest.mark.cluster_options(nodes=5)
def test_stopped_nodes_need_the_statement(cluster, create_volume):
    volume = create_volume(size=4 * MIB)
    write_block(volume, OLD_CONTENT)
    cluster.stop(*list_nodes(volume)[1:])
    refusal = cluster.run("volume", "force-recover", volume.name, "--yes", check=False)
    assert refusal.returncode == 1 and "--client-stopped" in refusal.stderr
    cluster.run("volume", "force-recover", volume.name, "--client-stopped", "--yes")
    volume.wait_until_healthy()
