"""Writes tests/fixtures/NAME with the executable under test. It is not part of the suite:

    /usr/bin/python3 -m pytest -s tests/cluster/write_fixture.py

It refuses to replace a fixture. For a new format version, change NAME and FIRST_PORT, and add what
that version stores.
"""

import json
from pathlib import Path

import nbd

from harness.cluster import BLOCK_SIZE, MIB, NODES, SHARDED_NODE_SETTINGS, Cluster
from harness.etcd import read_persistent_keys
from harness.fixtures import (FIXTURE_DIRECTORY, FIXTURE_VOLUMES, VERSION_4_WRITES, Write,
                              make_block)
from harness.processes import run_command
from harness.scripted_vm import ScriptedVm, get_vm_arguments
from harness.snapshots import get_uri
from harness.volume import connect

NAME = "v4-released"
FIRST_PORT = 24978  # The stores of each fixture have their own ports.
JOURNAL_SIZE = 8 * MIB  # For two shards.
# These overwrites wrap a shard's journal many times, and compact its checkpoint log.
OVERWRITE_COUNT = 200


def open_volume(cluster: Cluster, name: str) -> nbd.NBD:
    handle = nbd.NBD()
    handle.connect_uri(get_uri(cluster, name))
    return handle


def apply_writes(handle: nbd.NBD, *writes: Write) -> None:
    for first_block, block_count, version in writes:
        if version == 0:
            handle.trim(block_count * BLOCK_SIZE, first_block * BLOCK_SIZE)
            continue
        blocks = range(first_block, first_block + block_count)
        handle.pwrite(b"".join(make_block(block, version) for block in blocks),
                      first_block * BLOCK_SIZE)


def write_volume(cluster: Cluster, name: str, *writes: Write) -> None:
    with connect(get_uri(cluster, name)) as handle:
        apply_writes(handle, *writes)


def add_records_of_version_2(cluster: Cluster, directory: Path) -> ScriptedVm:
    for name in ("template", "deleted"):
        cluster.run("volume", "create", name, "--size", "8M")
        write_volume(cluster, name, *FIXTURE_VOLUMES["template"][1])
    cluster.run("volume", "delete", "deleted", "--yes")
    cluster.run("volume", "resize", "template", "--size", "12M")
    cluster.run("volume", "set", "template", "--iops", 5000, "--read-only")
    cluster.run("cluster", "issue", "gateway", "granted=127.0.0.1", "revoked=127.0.0.1", "--dir",
                cluster.directory)
    cluster.run("volume", "attach", "template", "--to", "granted")
    cluster.run("cluster", "revoke", "revoked", "--dir", cluster.directory)
    cluster.run("volume", "create", "attached", "--size", "1M")
    vm = ScriptedVm(directory, get_vm_arguments(cluster, "attached", "vhost-user", "gateway1", ()))
    vm.write(0, "a")
    return vm


def add_records_of_version_4(cluster: Cluster) -> None:
    cluster.run("volume", "create", "unnamed", "--size", "8M", "--label", "owner=fixture")
    cluster.run("volume", "rename", "unnamed", "base")
    for snapshot in ("first", "deleted", "second"):
        write_volume(cluster, "base", *VERSION_4_WRITES[snapshot])
        cluster.run("snapshot", "create", "base", snapshot)
    cluster.run("snapshot", "delete", "base", "deleted", "--yes")
    cluster.run("volume", "clone", "base", "clone", "--snapshot", "second")
    write_volume(cluster, "clone", *VERSION_4_WRITES["cloned"])
    cluster.run("snapshot", "create", "clone", "cloned")
    cluster.run("volume", "create", "reserved", "--size", "1M")
    cluster.run("attachment", "create", "reserved", "client", "--gateway", "gateway0")


def save_cluster(cluster: Cluster, output_directory: Path) -> None:
    keys = {key: value for key, value in read_persistent_keys(cluster).items()
            if not key.startswith("/walbd/access-policies/")}
    output_directory.mkdir()
    (output_directory / "etcd.json").write_text(json.dumps(keys, indent=2) + "\n")
    stores = [f"{node}/store0.img" for node in NODES]
    for store in stores:
        run_command("fallocate", "--dig-holes", cluster.directory / store)
    run_command("tar", "--sparse", "--owner=0", "--group=0", "--numeric-owner", "-cJf",
                output_directory / "cluster.tar.xz", "-C", cluster.directory, "dev.toml",
                "layout-key.pem", *stores)
    print("certificates:", [key for key in keys if "/revoked/" in key])


def test_write_fixture(new_cluster: Cluster, directory: Path) -> None:
    output_directory = FIXTURE_DIRECTORY / NAME
    assert not output_directory.exists(), f"{output_directory} exists, and must never change"
    cluster = new_cluster
    cluster.default_node_settings = SHARDED_NODE_SETTINGS | {"max_shard_count": 2}
    cluster.configure(journal_size=JOURNAL_SIZE, store_size="1G", gateways=2)
    for index, node in enumerate(NODES):
        with cluster.edit_config(node) as config:
            config["node"]["stores"][0]["listen"] = f"127.0.0.1:{FIRST_PORT + index}"
    cluster.start_all()
    vm = add_records_of_version_2(cluster, directory)
    add_records_of_version_4(cluster)

    cluster.run("volume", "create", "data", "--size", "8M")
    data, base, clone = (open_volume(cluster, name) for name in ("data", "base", "clone"))
    initial_write, discard, missed_write, *unflushed_writes = FIXTURE_VOLUMES["data"][1]
    apply_writes(data, *[initial_write] * OVERWRITE_COUNT, discard)
    cluster.run("volume", "verify", "data")
    for node in NODES:
        assert "in 2 shards" in cluster.read_log(node)
    cluster.kill("node2")
    apply_writes(data, missed_write)
    apply_writes(base, *VERSION_4_WRITES["missed"])
    cluster.run("snapshot", "create", "base", "missed")
    cluster.wait_until_flushed("node0")
    apply_writes(base, *VERSION_4_WRITES["base"])
    apply_writes(clone, *VERSION_4_WRITES["clone"])
    apply_writes(data, *unflushed_writes)
    cluster.kill("gateway0", "gateway1", "controller0", "node0", "node1")
    vm.kill()
    print("VM process:", vm.pid)
    save_cluster(cluster, output_directory)
