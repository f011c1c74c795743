"""A restore of etcd undoes a resize that only the gateway has seen."""

import json
import shutil
import time

import nbd

from harness.cluster import BLOCK_SIZE, MIB, NODES
from harness.etcd import put_key, read_persistent_keys
from harness.known_issues import parametrize_trigger

WATCH_DELAY_SECONDS = 2
WRITE_TIMEOUT_SECONDS = 40


def commit_resize(cluster, volume):
    """Has the effect on etcd of a `volume resize` that is killed right after its commit."""
    key, value = next((key, value) for key, value in read_persistent_keys(cluster).items()
                      if "/catalog/volumes/" in key and key.endswith(f"/{volume.name}"))
    record = json.loads(value)
    record.pop("inherited_generation", None)
    record["generation"] += 1
    record["size_bytes"] *= 2
    put_key(cluster, key, json.dumps(record))


@parametrize_trigger("is_resized", "journal/bug-conflicting_layout_blocks_volume.md")
def test_client_writes_after_an_undone_resize(cluster, create_volume, directory, is_resized):
    volume = create_volume(size=MIB)
    handle = nbd.NBD()
    handle.connect_uri(volume.get_uri())
    handle.pwrite(b"a" * BLOCK_SIZE, 0)
    data, backup = cluster.directory / "etcd0" / "data", directory / "backup"
    cluster.stop("controller0", "etcd0")
    shutil.copytree(data, backup)
    cluster.start("etcd0")
    cluster.stop(*NODES)
    if is_resized:
        commit_resize(cluster, volume)
    time.sleep(WATCH_DELAY_SECONDS)
    cluster.pause("gateway0")
    cluster.stop("etcd0")
    shutil.rmtree(data)
    backup.rename(data)
    cluster.start("etcd0", "controller0", *NODES)
    cluster.run("volume", "set", volume.name, "--writable")
    cluster.resume("gateway0")

    deadline = time.monotonic() + WRITE_TIMEOUT_SECONDS
    cookie = handle.aio_pwrite(b"b" * BLOCK_SIZE, 0)
    while not handle.aio_command_completed(cookie):
        assert time.monotonic() < deadline, "the write still waits"
        handle.poll(200)
