"""The stopped and crashed clusters that earlier releases wrote. See tests/fixtures/README.md."""

import json
import struct
import tarfile
import tomllib
from pathlib import Path

import tomli_w

from .cluster import BLOCK_SIZE, NODES, Cluster
from .etcd import put_key
from .volume import connect

FIXTURE_DIRECTORY = Path(__file__).parents[2] / "fixtures"

Write = tuple[int, int, int]  # first_block, block_count, version

# Each volume's block count and acknowledged writes, in every fixture.
FIXTURE_VOLUMES: dict[str, tuple[int, list[Write]]] = {
    "template": (3072, [(2040, 8, 7)]),
    "data": (2048, [(0, 1100, 1), (100, 20, 0),
                    # node2 has none of the following.
                    (1000, 200, 2),
                    # In a crashed cluster, these are only in the journals.
                    (50, 3, 3), (60, 2, 0), (2047, 1, 4)]),
}

# The writes before each snapshot of the fixture v4, and the last ones of its volumes "base" and
# "clone", which have 2,048 blocks. The snapshot "deleted" no longer exists.
VERSION_4_WRITES: dict[str, list[Write]] = {
    "first": [(0, 1200, 10)],
    "deleted": [(10, 20, 11), (1190, 20, 12)],
    "second": [(20, 20, 13), (500, 30, 0)],
    "missed": [(15, 10, 14), (2000, 4, 15)],  # node2 lacks this snapshot.
    "base": [(0, 2, 16), (700, 3, 0)],
    "cloned": [(5, 10, 17), (600, 8, 0), (1500, 4, 18)],  # The clone's parent is "second".
    "clone": [(12, 6, 19), (800, 2, 0)],
}


def make_block(block: int, version: int) -> bytes:
    """Version 0 is a block of zeros."""
    return struct.pack("<II", block if version else 0, version) * (BLOCK_SIZE // 8)


def check_blocks(content: bytes, block_count: int, writes: list[Write]) -> None:
    assert len(content) == block_count * BLOCK_SIZE
    versions = {block: version for first_block, count, version in writes
                for block in range(first_block, first_block + count)}
    assert [block for block in range(block_count)
            if content[block * BLOCK_SIZE:(block + 1) * BLOCK_SIZE]
            != make_block(block, versions.get(block, 0))] == []


def check_fixture_volumes(cluster: Cluster) -> None:
    """Waits until every volume has three current replicas, and compares every block of each."""
    cluster.wait_until(lambda: cluster.run("status", "--check", check=False).returncode == 0,
                       "every volume has three current replicas")
    for name, (block_count, writes) in FIXTURE_VOLUMES.items():
        with connect(cluster.run("volume", "uri", name).stdout.strip()) as handle:
            assert handle.is_read_only() == (name == "template")
            check_blocks(handle.pread(handle.get_size(), 0), block_count, writes)
        cluster.run("volume", "verify", name)


def update_dev_file(cluster: Cluster, **values: object) -> None:
    path = cluster.directory / "dev.toml"
    path.write_text(tomli_w.dumps(tomllib.loads(path.read_text()) | values))


def load_fixture_cluster(cluster: Cluster, name: str, **dev_values: object) -> dict[str, str]:
    """Starts only etcd, and returns its keys. `dev_values` replace those of `dev.toml`."""
    with tarfile.open(FIXTURE_DIRECTORY / name / "cluster.tar.xz") as archive:
        cluster.directory.mkdir(mode=0o700)
        archive.extract("dev.toml", cluster.directory)
        update_dev_file(cluster, base_port=cluster.base_port, **dev_values)
        cluster.run_dev("up", "--no-start")  # Creates the certificates and configuration files.
        archive.extractall(cluster.directory,
                           [member for member in archive if member.name != "dev.toml"])
    for path in cluster.directory.glob("*/layout-key.pem"):
        path.write_bytes((cluster.directory / "layout-key.pem").read_bytes())
    cluster.start("etcd0")
    keys: dict[str, str] = json.loads((FIXTURE_DIRECTORY / name / "etcd.json").read_text())
    if name != "v1":  # After a crash, a disk opens only at the address of its holder.
        for node in NODES:
            record = json.loads(keys[f"/walbd/catalog/nodes/{node}"])
            with cluster.edit_config(node) as config:
                config["node"]["stores"][0]["listen"] = record["stores"][0]["address"]
    for key, value in keys.items():
        put_key(cluster, key, value)
    return keys
