"""A change of a volume's record that copies nothing does not wait for another volume's rebuild."""

import time

import nbd
import pytest

from harness.cluster import BLOCK_SIZE, MIB, NODES
from harness.ports import reserve_ports
from harness.volume import connect
from test_conflicting_layouts import back_up_etcd, restore_etcd

STALL_TIMEOUT_SECONDS = 30
# At 1 MiB/s, a rebuild lasts three times STALL_TIMEOUT_SECONDS.
REBUILD_SIZE = 96 * MIB
WRITE_SIZE = 4 * MIB


class StallError(Exception):
    """A request or a command has not succeeded within STALL_TIMEOUT_SECONDS."""


@pytest.fixture
def volumes(new_cluster, create_volume):
    """Two written volumes, in a cluster that has one repair slot on each node."""
    new_cluster.configure(resync_bytes_per_second="1M")
    with new_cluster.edit_config("controller0") as config:
        config["controller"]["max_repairs_per_node"] = 1
    new_cluster.start_all()
    volumes = [create_volume(f"volume{index}", REBUILD_SIZE) for index in range(2)]
    for volume in volumes:
        with connect(volume.get_uri()) as handle:
            for offset in range(0, REBUILD_SIZE, WRITE_SIZE):
                handle.pwrite(b"a" * WRITE_SIZE, offset)
                # A replica that fell behind would resync at 1 MiB/s.
                volume.wait_until_healthy()
    return volumes


def replace_disk(cluster, volumes):
    """Returns the volume whose rebuild waits for the repair slot."""
    def find_queued_volume():
        queued = [volume for volume in volumes if len(volume.get_info()["replicas"]) == len(NODES)]
        return queued[0] if len(queued) == 1 else None

    cluster.stop("node2")
    cluster.get_store_path("node2").unlink()
    cluster.start("node2")
    return cluster.wait_until(find_queued_volume, "one rebuild has started")


def wait_for_success(cluster, has_succeeded):
    deadline = time.monotonic() + STALL_TIMEOUT_SECONDS
    while not has_succeeded():
        cluster.check_processes()
        if time.monotonic() > deadline:
            raise StallError(cluster.run("status").stdout)


@pytest.mark.parametrize("changes_address", [False, True], ids=["control", "trigger"])
def test_write_completes_after_a_node_restart(new_cluster, volumes, resources, changes_address):
    cluster = new_cluster
    # If only the queued volume had a client, it would rank first and take the slot at the restart.
    handles = {volume: nbd.NBD() for volume in volumes}
    for volume, handle in handles.items():
        handle.connect_uri(volume.get_uri())
        handle.pwrite(b"b" * BLOCK_SIZE, 0)
    handle = handles[replace_disk(cluster, volumes)]
    cluster.stop("node0")
    if changes_address:
        with cluster.edit_config("node0") as config:
            port = resources.enter_context(reserve_ports())
            config["node"]["stores"][0]["listen"] = f"127.0.0.1:{port}"
    cluster.start("node0")

    buffer = nbd.Buffer.from_bytearray(bytearray(b"c" * BLOCK_SIZE))
    cookie = handle.aio_pwrite(buffer, 0)

    def has_completed():
        handle.poll(100)
        return handle.aio_command_completed(cookie)

    wait_for_success(cluster, has_completed)
    assert handle.pread(BLOCK_SIZE, 0) == b"c" * BLOCK_SIZE


@pytest.mark.parametrize("replaces_disk", [False, True], ids=["control", "trigger"])
def test_takeover_succeeds_after_a_restore_of_etcd(new_cluster, volumes, directory, replaces_disk):
    cluster = new_cluster
    volume = replace_disk(cluster, volumes) if replaces_disk else volumes[1]
    back_up_etcd(cluster, directory / "backup")
    cluster.run("volume", "set", volume.name, "--iops", 1000)
    restore_etcd(cluster, directory / "backup")

    def try_takeover():
        result = cluster.run("volume", "takeover", volume.name, "--to", "gateway0", "--yes",
                             check=False)
        assert result.returncode == 0 or "until a controller has updated" in result.stderr, result
        return result.returncode == 0

    wait_for_success(cluster, try_takeover)
