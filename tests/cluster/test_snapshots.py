"""`walbd snapshot` and `volume export --snapshot`, on a volume that a client keeps attached."""

import json
import random

from harness.cluster import BLOCK_SIZE, MIB
from harness.volume import connect

VOLUME_SIZE = 32 * MIB


def list_snapshots(cluster):
    return json.loads(cluster.run("snapshot", "list", "disk", "--json").stdout)


def export_snapshot(cluster, directory, name):
    path = directory / "snapshot.raw"
    cluster.run("volume", "export", "disk", path, "--snapshot", name, "--overwrite")
    return path.read_bytes()


def change_content(handle, content, generator):
    for _ in range(300):
        offset = generator.randrange(VOLUME_SIZE // BLOCK_SIZE) * BLOCK_SIZE
        content[offset:offset + BLOCK_SIZE] = data = generator.randbytes(BLOCK_SIZE)
        handle.pwrite(data, offset)
    offset = generator.randrange(20) * MIB
    content[offset:offset + 9 * MIB] = bytes(9 * MIB)
    handle.trim(9 * MIB, offset)


def test_snapshots_keep_their_content_through_writes_and_a_node_failure(cluster, directory):
    cluster.run("volume", "create", "disk", "--size", VOLUME_SIZE)
    generator = random.Random(1)
    content = bytearray(generator.randbytes(24 * MIB)) + bytes(8 * MIB)
    expected = {}
    with connect(cluster.run("volume", "uri", "disk").stdout.strip()) as handle:
        handle.pwrite(bytes(content[:24 * MIB]), 0)
        for name in ("first", "second", "third"):
            if name == "third":
                cluster.kill("node0")
            cluster.run("snapshot", "create", "disk", name)
            expected[name] = bytes(content)
            change_content(handle, content, generator)
        cluster.run("snapshot", "delete", "disk", "second", "--yes")
        cluster.start("node0")
        cluster.wait_until(lambda: [snapshot["copy_count"] for snapshot in list_snapshots(cluster)]
                           == [3, 3], "three copies of each snapshot")
        cluster.kill("node1")
        cluster.kill("node2")
        for name in ("first", "third"):
            assert export_snapshot(cluster, directory, name) == expected[name], name


def test_bad_names_are_refused(cluster, directory):
    cluster.run("volume", "create", "disk", "--size", VOLUME_SIZE)
    cluster.run("snapshot", "create", "disk", "daily")
    for message, *arguments in [
        ("already has a snapshot daily", "snapshot", "create", "disk", "daily"),
        ("has no snapshot weekly", "snapshot", "delete", "disk", "weekly", "--yes"),
        ("has no snapshot weekly", "volume", "export", "disk", directory / "x", "--snapshot",
         "weekly"),
        ("--yes", "snapshot", "delete", "disk", "daily"),
    ]:
        result = cluster.run(*arguments, check=False)
        assert result.returncode != 0 and message in result.stderr, result.stderr
    assert [snapshot["name"] for snapshot in list_snapshots(cluster)] == ["daily"]
