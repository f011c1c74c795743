"""`walbd snapshot` and `volume export --snapshot`, on a volume that a client keeps attached."""

from harness.snapshots import VOLUME_SIZE, ModelVolume, get_uri, list_snapshots
from harness.volume import connect


def export_snapshot(cluster, directory, name):
    path = directory / "snapshot.raw"
    cluster.run("volume", "export", "disk", path, "--snapshot", name, "--overwrite")
    return path.read_bytes()


def test_snapshots_keep_their_content_through_writes_and_a_node_failure(cluster, directory):
    model = ModelVolume(cluster)
    with connect(get_uri(cluster, "disk")) as handle:
        model.write(handle, 0, 6144)
        for name in ("first", "second", "third"):
            if name == "third":
                cluster.kill("node0")
            model.create_snapshot(name)
            model.change_randomly(handle)
        cluster.run("snapshot", "delete", "disk", "second", "--yes")
        cluster.start("node0")
        cluster.wait_until(lambda: [snapshot["copy_count"] for snapshot in list_snapshots(cluster)]
                           == [3, 3], "three copies of each snapshot")
        cluster.kill("node1")
        cluster.kill("node2")
        for name in ("first", "third"):
            assert export_snapshot(cluster, directory, name) == model.snapshots[name], name


def test_bad_names_are_refused(cluster, directory):
    cluster.run("volume", "create", "disk", "--size", VOLUME_SIZE)
    cluster.run("snapshot", "create", "disk", "daily")
    for message, *arguments in [
        ("already has a snapshot daily", "snapshot", "create", "disk", "daily"),
        ("has no snapshot weekly", "snapshot", "delete", "disk", "weekly", "--yes"),
        ("has no snapshot weekly", "volume", "export", "disk", directory / "x", "--snapshot",
         "weekly"),
        ("NAME is required", "snapshot", "create", "disk"),
        ("named twice", "snapshot", "create", "disk", "disk", "weekly"),
        ("other", "snapshot", "create", "disk", "other", "weekly"),
        ("--yes", "snapshot", "delete", "disk", "daily"),
    ]:
        result = cluster.run(*arguments, check=False)
        assert result.returncode != 0 and message in result.stderr, result.stderr
    assert [snapshot["name"] for snapshot in list_snapshots(cluster)] == ["daily"]
