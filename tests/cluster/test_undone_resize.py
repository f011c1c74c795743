"""A restore of etcd undoes a resize that only the gateway has seen."""

import json
import shutil
import time

import pytest

from harness.cluster import NODES
from harness.etcd import put_key, read_persistent_keys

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


@pytest.mark.parametrize("is_resized", [False, True])
def test_vm_writes_after_an_undone_resize(cluster, hosts, directory, is_resized):
    volume = hosts.volume
    vm = hosts.start_vm()
    vm.write(0, "a")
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

    vm.write(1, "b")
    assert [vm.read(0), vm.read(1)] == ["a", "b"]
