"""Writes tests/fixtures/v3-crashed and v3-stopped. It runs once, under pytest, with release 0.3."""

import json
import os
import struct
from pathlib import Path

import nbd
import pytest

from harness.scripted_vm import ScriptedVm, get_vm_arguments
from harness.cluster import MIB, NODES
from harness.etcd import read_persistent_keys
from harness.processes import run_command

FIXTURE_DIRECTORY = Path(__file__).parents[1] / "fixtures"


def write_blocks(handle, first_block, block_count, version):
    data = b"".join(struct.pack("<II", block, version) * 512
                    for block in range(first_block, first_block + block_count))
    handle.pwrite(data, first_block * 4096)


def read_root_position(cluster, node):
    with cluster.get_store_path(node).open("rb") as store:
        return struct.unpack("<Q", os.pread(store.fileno(), 8, (256 << 10) + 32))[0]


@pytest.mark.parametrize("name, first_port", [("v3-crashed", 24984), ("v3-stopped", 24987)])
def test_write_fixture(new_cluster, directory, name, first_port):
    output_directory = FIXTURE_DIRECTORY / name
    is_crashed = name == "v3-crashed"
    cluster = new_cluster
    cluster.configure(journal_size=4 * MIB, store_size="256M", gateways=2)
    for index, node in enumerate(NODES):
        with cluster.edit_config(node) as config:
            config["node"]["stores"][0]["listen"] = f"127.0.0.1:{first_port + index}"
    cluster.start_all()

    def create_volume(name):
        cluster.run("volume", "create", name, "--size", "8M")
        handle = nbd.NBD()
        handle.connect_uri(cluster.run("volume", "uri", name).stdout.strip())
        return handle

    for name in ("template", "deleted"):
        handle = create_volume(name)
        write_blocks(handle, 2040, 8, 7)
        handle.shutdown()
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
    handle = create_volume("data")
    # Two compactions give the checksum pages their versions.
    while min(read_root_position(cluster, node) for node in NODES) < 512 << 10:
        for first_block in range(0, 1100, 50):
            write_blocks(handle, first_block, 50, 1)
    handle.trim(20 * 4096, 100 * 4096)
    cluster.run("volume", "verify", "data")
    stop = cluster.kill if is_crashed else cluster.stop
    stop("node2")
    write_blocks(handle, 1000, 200, 2)
    cluster.wait_until_flushed("node0")
    write_blocks(handle, 50, 3, 3)
    handle.zero(2 * 4096, 60 * 4096)
    write_blocks(handle, 2047, 1, 4)
    if not is_crashed:
        handle.shutdown()
    stop("gateway0", "gateway1", "controller0", "node0", "node1")
    vm.kill()
    print("VM process", vm.pid)

    keys = {key: value for key, value in read_persistent_keys(cluster).items()
            if not key.startswith("/walbd/access-policies/")}
    output_directory.mkdir(exist_ok=True)
    (output_directory / "etcd.json").write_text(json.dumps(keys, indent=2) + "\n")
    stores = [f"{node}/store0.img" for node in NODES]
    for store in stores:
        run_command("fallocate", "--dig-holes", cluster.directory / store)
    run_command("tar", "--sparse", "--owner=0", "--group=0", "--numeric-owner", "-cJf",
                output_directory / "cluster.tar.xz", "-C", cluster.directory, "dev.toml",
                "layout-key.pem", *stores)
