"""A restore of etcd undoes a resize that only the gateway has seen."""

import json
import shutil
import time

import nbd
import pytest

from harness.cluster import BLOCK_SIZE, MIB, NODES
from harness.etcd import put_key, read_persistent_keys
from harness.volume import connect

WATCH_DELAY_SECONDS = 2


def commit_resize(cluster, volume):
    """Has the effect on etcd of a `volume resize` that is killed right after its commit."""
    key, value = next((key, value) for key, value in read_persistent_keys(cluster).items()
                      if "/catalog/volumes/" in key and key.endswith(f"/{volume.name}"))
    record = json.loads(value)
    record.pop("inherited_generation", None)
    record["generation"] += 1
    record["size_bytes"] *= 2
    put_key(cluster, key, json.dumps(record))


def back_up_and_restore_etcd(cluster, volume, directory, is_resized):
    """If `is_resized`, gateway0 sees a resize of `volume` that the backup lacks."""
    data, backup = cluster.directory / "etcd0" / "data", directory / "backup"
    cluster.stop("controller0", "etcd0")
    shutil.copytree(data, backup)
    cluster.start("etcd0")
    cluster.stop(*NODES)
    if is_resized:
        commit_resize(cluster, volume)
        cluster.wait_until(lambda: "grown to" in cluster.read_log("gateway0"),
                           "gateway0 has the resize")
    time.sleep(WATCH_DELAY_SECONDS)
    cluster.pause("gateway0")
    cluster.stop("etcd0")
    shutil.rmtree(data)
    backup.rename(data)
    cluster.start("etcd0", "controller0", *NODES)
    cluster.run("volume", "set", volume.name, "--writable")
    cluster.resume("gateway0")


@pytest.mark.parametrize("is_resized", [False, True])
def test_plain_client_reconnects_only_after_an_undone_resize(cluster, create_volume, directory,
                                                             is_resized):
    def wait_for_write():
        cookie = handle.aio_pwrite(b"b" * BLOCK_SIZE, BLOCK_SIZE)

        def has_completed():
            handle.poll(200)
            return handle.aio_command_completed(cookie)

        cluster.wait_until(has_completed, "the write completes or fails")

    volume = create_volume(size=MIB)
    handle = nbd.NBD()
    handle.connect_uri(volume.get_uri())
    handle.pwrite(b"a" * BLOCK_SIZE, 0)
    back_up_and_restore_etcd(cluster, volume, directory, is_resized)
    if is_resized:
        with pytest.raises(nbd.Error):
            wait_for_write()
    else:
        wait_for_write()
    with connect(volume.get_uri()) as new_handle:
        assert new_handle.get_size() == MIB
        new_handle.pwrite(b"c" * BLOCK_SIZE, BLOCK_SIZE)
        assert new_handle.pread(2 * BLOCK_SIZE, 0) == b"a" * BLOCK_SIZE + b"c" * BLOCK_SIZE


@pytest.mark.parametrize("is_resized", [False, True])
def test_vm_writes_after_an_undone_resize(cluster, hosts, directory, is_resized):
    vm = hosts.start_vm()
    vm.write(0, "a")
    back_up_and_restore_etcd(cluster, hosts.volume, directory, is_resized)
    vm.write(1, "b")
    assert [vm.read(0), vm.read(1)] == ["a", "b"]
