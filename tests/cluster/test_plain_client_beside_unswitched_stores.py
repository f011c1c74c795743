"""A plain client writes a volume that no VM has had, while two stores stay at format version 1."""

import contextlib
import subprocess
import time

import pytest

from harness.cluster import MIB, NODES
from harness.disks import fill_file_system
from harness.known_issues import parametrize_trigger
from harness.network import CONTROL_HOST, Network
from harness.processes import TIMEOUT_SECONDS
from harness.upgrade import OLD_EXECUTABLE, Upgrade
from test_new_writer_beside_unswitched_stores import (  # noqa: F401
    TWO_NODES, WAIT_MESSAGE, front_end, hosts)

# The switch follows the last restart by 10 s, and must precede the expiry of the nodes' leases.
PARTITION_DELAY_SECONDS = 8
# Includes the rest of those 10 s, and the 2 s between a gateway's polls of the format version.
PARTITION_SECONDS = 8

pytestmark = pytest.mark.root


class BlockedWriteError(Exception):
    pass


class SessionLostError(Exception):
    pass


@contextlib.contextmanager
def start_writer(cluster, volume):
    """Yields a plain client of gateway0 once it has exited or waits for the stores' switch."""
    with subprocess.Popen(["qemu-io", "-f", "raw", "-c", "write 0 4k", volume.get_uri()]) as writer:
        try:
            cluster.wait_until(
                lambda: writer.poll() is not None or WAIT_MESSAGE in cluster.read_log("gateway0"),
                "the writer exits or waits")
            yield writer
        finally:
            writer.kill()


@parametrize_trigger("spans_switch", "a new writer waits for two switched stores",
                     BlockedWriteError)
def test_write_completes_while_nodes_cannot_reach_etcd(new_cluster, create_volume, resources,
                                                       spans_switch):
    if not OLD_EXECUTABLE.exists():
        pytest.skip("needs scripts/build-releases.sh")
    upgrade = Upgrade(new_cluster)
    with upgrade.use_old_release():
        new_cluster.configure()
        network = resources.enter_context(contextlib.closing(Network()))
        network.start_cluster(new_cluster)
    upgrade.restart_new("gateway0", *NODES)
    volume = create_volume(size=MIB)
    volume.wait_until_healthy()
    upgrade.restart_new("controller0")
    if spans_switch:
        time.sleep(PARTITION_DELAY_SECONDS)
    else:
        upgrade.wait_for_switch(list(NODES))
    network.partition(list(TWO_NODES), [CONTROL_HOST])
    time.sleep(PARTITION_SECONDS)
    with start_writer(new_cluster, volume) as writer:
        is_blocked = writer.poll() is None
        network.heal()
        assert writer.wait(TIMEOUT_SECONDS) == 0
    if is_blocked:
        raise BlockedWriteError("the write of block 0 waited until the partition ended")


@parametrize_trigger("runs_export", "a waiting session releases its claims", SessionLostError)
def test_waiting_writer_keeps_its_session(hosts, directory, runs_export):  # noqa: F811
    cluster, volume = hosts.cluster, hosts.volume
    volume.wait_until_healthy()
    for node in TWO_NODES:
        cluster.wait_until_flushed(node)
        fill_file_system(directory / node / "filler")
    upgrade = Upgrade(cluster)
    upgrade.restart_new("controller0")
    upgrade.wait_for_switch(["node1"])
    upgrade.restart_new("gateway0")  # A running gateway polls the format version every 2 s.
    with start_writer(cluster, volume) as writer:
        is_exported = runs_export and cluster.run(
            "volume", "export", volume.name, directory / "image", check=False).returncode == 0
        for node in TWO_NODES:
            (directory / node / "filler").unlink()
        exit_code = writer.wait(TIMEOUT_SECONDS)
    if is_exported and exit_code != 0:
        raise SessionLostError("`volume export` ended the session of a connected plain client")
    assert exit_code == 0
