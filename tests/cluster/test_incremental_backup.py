"""`volume export --since` and `volume import --incremental`."""

import json
import os
from pathlib import Path

import pytest

from harness.cluster import BLOCK_SIZE, MIB
from harness.disks import attach_loop_device
from harness.processes import assert_fails, run_command, start_child
from harness.snapshots import VOLUME_SIZE, ModelVolume, get_uri, list_snapshots
from harness.volume import connect


@pytest.fixture
def model(cluster, directory):
    """The volume `disk` with the snapshots a, b and c, and the files a.full, b.diff and c.diff."""
    model = ModelVolume(cluster)
    with connect(get_uri(cluster, "disk")) as handle:
        for name in ("a", "b", "c"):
            model.change_randomly(handle)
            model.create_snapshot(name)
        model.change_randomly(handle)
        export(cluster, directory / "a.full", "a", "--incremental")
        export(cluster, directory / "b.diff", "b", "--since", "a")
        export(cluster, directory / "c.diff", "c", "--since", "b")
    return model


def export(cluster, path, snapshot_name, *options, check=True):
    return cluster.run("volume", "export", "disk", path, "--snapshot", snapshot_name, *options,
                       check=check)


def import_file(cluster, path, check=True):
    return cluster.run("volume", "import", "copy", path, "--incremental", check=check)


def read_copy(cluster, *options):
    with connect(get_uri(cluster, "copy", *options)) as handle:
        return handle.pread(VOLUME_SIZE, 0)


def list_names(cluster):
    return [snapshot["name"] for snapshot in list_snapshots(cluster, "copy")]


def test_chain_restores_each_snapshot_and_has_only_the_changes(cluster, model, directory):
    stored_count = len(model.changed_blocks["c"] & model.allocated_blocks["c"])
    assert 0 < (directory / "c.diff").stat().st_size - stored_count * BLOCK_SIZE < 32 * 1024
    assert 0 < ((directory / "a.full").stat().st_size
                - len(model.allocated_blocks["a"]) * BLOCK_SIZE) < 32 * 1024
    import_file(cluster, directory / "a.full")
    cluster.kill("node0")
    import_file(cluster, directory / "b.diff")
    cluster.start("node0")
    import_file(cluster, directory / "c.diff")

    cluster.run("volume", "resize", "disk", "--size", 2 * VOLUME_SIZE)
    with connect(get_uri(cluster, "disk")) as handle:
        handle.pwrite(b"end", 2 * VOLUME_SIZE - 3)
    model.create_snapshot("d")
    command = f"{cluster.executable} --config {cluster.get_config_path()} volume"
    run_command("bash", "-o", "pipefail", "-c", f"{command} export disk - --snapshot d --since c"
                f" | {command} import copy - --incremental")
    assert list_names(cluster) == ["a", "b", "c", "d"]
    for name, content in model.snapshots.items():
        assert read_copy(cluster, "--snapshot", name) == content, name
    with connect(get_uri(cluster, "copy")) as handle:
        assert handle.pread(3, 2 * VOLUME_SIZE - 3) == b"end"
    assert read_copy(cluster) == model.snapshots["d"]
    report = json.loads(cluster.run("volume", "verify", "copy", "--json").stdout)
    assert report["identical"] and report["compared_snapshot_count"] == 4
    info = json.loads(cluster.run("volume", "info", "copy", "--json").stdout)
    assert info["snapshot_count"] == 4 and info["snapshot_allocated_bytes"] > 8 * MIB
    assert "Snapshots:   8, with" in cluster.run("status", check=False).stdout


def test_files_of_release_0_4_are_imported(cluster):
    for name in ("sunday.full", "monday.diff"):
        import_file(cluster, Path(__file__).parents[1] / "fixtures" / "v4-backups" / name)
    with connect(get_uri(cluster, "copy")) as handle:
        assert handle.pread(MIB, 0) == (b"a" * BLOCK_SIZE + bytes(BLOCK_SIZE)
                                        + b"b" * BLOCK_SIZE).ljust(MIB, b"\0")
    assert list_names(cluster) == ["sunday", "monday"]


def test_chain_may_reuse_a_snapshot_name(cluster, model, directory):
    cluster.run("snapshot", "delete", "disk", "a", "--yes")
    first_content = model.snapshots["a"]
    model.create_snapshot("a")
    model.create_snapshot("d")
    export(cluster, directory / "a.diff", "a", "--since", "c")
    export(cluster, directory / "d.diff", "d", "--since", "a")
    for name in ("a.full", "b.diff", "c.diff"):
        import_file(cluster, directory / name)
    note = import_file(cluster, directory / "a.diff").stderr
    assert_fails(import_file(cluster, directory / "a.diff", check=False), "already has")
    import_file(cluster, directory / "d.diff")
    new_name = list_names(cluster)[3]
    assert f"is named {new_name}" in note and read_copy(cluster) == model.snapshots["d"]
    assert read_copy(cluster, "--snapshot", "a") == first_content
    assert read_copy(cluster, "--snapshot", new_name) == model.snapshots["a"]


@pytest.mark.root
def test_files_are_imported_from_a_larger_device(cluster, model, directory):
    with attach_loop_device(directory / "device.img", 2 * VOLUME_SIZE) as device:
        with open(device, "wb") as file:
            file.write((directory / "a.full").read_bytes() + (directory / "b.diff").read_bytes())
        assert_fails(import_file(cluster, device, check=False), "continues after its end")
        for name, option in (("a", "--incremental"), ("b", "--since=a")):
            with open(device, "wb") as file:
                file.write(b"x" * VOLUME_SIZE)
            export(cluster, device, name, option, "--overwrite")
            import_file(cluster, device)
    assert read_copy(cluster) == model.snapshots["b"]


def test_running_import_is_no_problem_of_the_cluster(cluster, model, directory):
    import_file(cluster, directory / "a.full")
    content = (directory / "b.diff").read_bytes()
    os.mkfifo(directory / "pipe")
    command = start_child([cluster.executable, "--config", cluster.get_config_path(), "volume",
                           "import", "copy", directory / "pipe", "--incremental"])
    with open(directory / "pipe", "wb") as pipe:
        pipe.write(content[:-100])
        pipe.flush()
        status = cluster.wait_until(
            lambda: (status := cluster.get_status())["health"] == "ok" and status,
            "the cluster is healthy during the import")
        assert status["problems"] == [] and status["volumes"][0]["settings"]["rolling_back"]
        pipe.write(content[-100:])
    assert command.wait() == 0


def test_wrong_base_is_refused_and_changes_nothing(cluster, model, directory):
    assert_fails(export(cluster, directory / "x", "a", "--since", "b", check=False), "not older")
    assert_fails(cluster.run("volume", "import", "copy", directory / "b.diff", check=False),
                 "with --incremental")
    assert_fails(import_file(cluster, cluster.executable, check=False), "not a difference file")
    assert_fails(import_file(cluster, directory / "b.diff", check=False), "copy")
    import_file(cluster, directory / "a.full")
    assert_fails(import_file(cluster, directory / "a.full", check=False), "already exists")
    assert_fails(import_file(cluster, directory / "c.diff", check=False), "no copy of snapshot b")
    with connect(get_uri(cluster, "copy")) as handle:
        assert_fails(import_file(cluster, directory / "b.diff", check=False), "gateway0")
        handle.pwrite(b"x", 5)
    assert_fails(import_file(cluster, directory / "b.diff", check=False), "was written since")
    assert read_copy(cluster) == model.snapshots["a"][:5] + b"x" + model.snapshots["a"][6:]
    cluster.run("volume", "rollback", "copy", "--snapshot", "a", "--yes")
    import_file(cluster, directory / "b.diff")
    assert_fails(import_file(cluster, directory / "b.diff", check=False), "already has")
    assert list_names(cluster) == ["a", "b"] and read_copy(cluster) == model.snapshots["b"]


def test_raw_image_is_a_base_only_with_the_exported_content(cluster, model, directory):
    export(cluster, directory / "a.raw", "a")
    export(cluster, directory / "b.diff", "b", "--since", "a", "--overwrite")
    (directory / "other.raw").write_bytes(model.snapshots["a"][:-1] + b"x")
    cluster.run("volume", "import", "copy", directory / "other.raw")
    assert_fails(import_file(cluster, directory / "b.diff", check=False), "no copy of snapshot a")
    assert list_names(cluster) == []
    cluster.run("volume", "delete", "copy", "--yes")
    cluster.run("volume", "import", "copy", directory / "a.raw")
    import_file(cluster, directory / "b.diff")
    import_file(cluster, directory / "c.diff")
    assert list_names(cluster) == ["a", "b", "c"] and read_copy(cluster) == model.snapshots["c"]


def test_damaged_or_truncated_file_leaves_the_last_snapshot(cluster, model, directory):
    import_file(cluster, directory / "a.full")
    content = (directory / "b.diff").read_bytes()
    middle = len(content) // 2
    for message, broken in (("truncated", content[:-20]), ("checksum", content[:middle] + bytes(
            [content[middle] ^ 1]) + content[middle + 1:])):
        (directory / "broken").write_bytes(broken)
        assert_fails(import_file(cluster, directory / "broken", check=False), message)
        assert list_names(cluster) == ["a"] and read_copy(cluster) == model.snapshots["a"]
    import_file(cluster, directory / "b.diff")
    assert read_copy(cluster) == model.snapshots["b"]


@pytest.mark.parametrize("is_repeated", [True, False])
def test_killed_import_is_undone_before_any_client_sees_it(cluster, model, directory, is_repeated):
    import_file(cluster, directory / "a.full")
    uri = get_uri(cluster, "copy")
    os.mkfifo(directory / "pipe")
    command = start_child([cluster.executable, "--config", cluster.get_config_path(), "volume",
                           "import", "copy", directory / "pipe", "--incremental"])
    with open(directory / "pipe", "wb") as pipe:
        pipe.write((directory / "b.diff").read_bytes()[:-100])
        pipe.flush()
        command.kill()
        command.wait()
    assert run_command("qemu-io", "-f", "raw", "-c", "read 0 512", uri, check=False).returncode != 0
    if is_repeated:
        import_file(cluster, directory / "b.diff")
    else:
        cluster.wait_until(lambda: cluster.run("volume", "uri", "copy", check=False).stdout,
                           "the controller has undone the import")
    assert read_copy(cluster) == model.snapshots["b" if is_repeated else "a"]
    assert read_copy(cluster, "--snapshot", "a") == model.snapshots["a"]
