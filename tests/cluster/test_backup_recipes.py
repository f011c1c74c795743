"""The recipes of docs/backup.md, as they are printed."""

import contextlib
import os
import re
from pathlib import Path

import pytest

from harness.cluster import BLOCK_SIZE, MIB, Cluster
from harness.databases import PostgreSQL
from harness.guest import Guest, build_initramfs, get_attach_arguments
from harness.ports import reserve_ports
from harness.processes import assert_fails, run_command
from harness.snapshots import ModelVolume, get_uri, list_snapshots
from harness.volume import connect

MANUAL = Path(__file__).parents[2] / "docs" / "backup.md"
FULL, INCREMENTAL, RESTORE, MIRROR = re.findall(r"```sh\n(.*?)```", MANUAL.read_text(), re.DOTALL)
COMMITS_PER_STEP = 50
# Precedes the mirror script. A call that matches $FAULT fails before or after its effect.
FAULT_INJECTOR = """
walbd() {
  [[ "$*" == $FAULT ]] || { command walbd "$@"; return; }
  [ "$HAS_EFFECT" = False ] || command walbd "$@"
  return 7
}
"""
MIRROR_CALLS = ["--config*snapshot list*", "snapshot list*", "snapshot create*", "volume export*",
                "--config*volume import*", "snapshot delete*", "--config*snapshot delete*"]


@pytest.fixture
def second_cluster(executable, directory):
    with reserve_ports() as base_port:
        cluster = Cluster(executable, directory / "second", base_port)
        try:
            cluster.configure()
            cluster.start_all()
            yield cluster
        finally:
            cluster.shut_down()


@pytest.fixture
def run_recipe(cluster, second_cluster, directory):
    def run(script, local=cluster, remote=second_cluster, volume_name="db0", check=True):
        return run_command("env", "-C", directory, f"WALBD_CONFIG={local.get_config_path()}",
                           f"MIRROR_CONFIG={remote.get_config_path()}",
                           f"PATH={cluster.executable.parent}:{os.environ['PATH']}",
                           "bash", "-e", "-c", script, "recipe", volume_name, check=check)

    return run


def test_mirror_continues_after_a_failed_run_and_copies_back(cluster, second_cluster, run_recipe):
    model = ModelVolume(cluster)
    with connect(get_uri(cluster, "disk")) as handle:
        model.write(handle, 0, 10)
        run_recipe(MIRROR, volume_name="disk")
        model.write(handle, 5, 10)
        with connect(get_uri(second_cluster, "disk")):
            assert_fails(run_recipe(MIRROR, volume_name="disk", check=False), "gateway0")
        run_recipe(MIRROR, volume_name="disk")
        handle.pwrite(b"never mirrored", 0)
    [common] = list_snapshots(cluster)
    with connect(get_uri(second_cluster, "disk")) as handle:
        model.write(handle, 12, 10)
    cluster.run("volume", "rollback", "disk", "--snapshot", common["name"], "--yes")
    run_recipe(MIRROR, second_cluster, cluster, "disk")
    with connect(get_uri(cluster, "disk")) as handle:
        assert handle.pread(MIB, 0) == model.content[:MIB]


def list_names(cluster, volume_name="disk"):
    return [snapshot["name"] for snapshot in list_snapshots(cluster, volume_name)]


def read_volume(cluster, volume_name, size=MIB):
    with connect(get_uri(cluster, volume_name)) as handle:
        return handle.pread(size, 0)


def write_block(cluster, volume_name, block_index):
    with connect(get_uri(cluster, volume_name)) as handle:
        handle.pwrite(os.urandom(BLOCK_SIZE), block_index * BLOCK_SIZE)


def roll_back_to_common_snapshot(cluster, other_cluster, volume_name="disk"):
    copied_names = list_names(other_cluster, volume_name)
    name = [name for name in list_names(cluster, volume_name) if name in copied_names][-1]
    cluster.run("volume", "rollback", volume_name, "--snapshot", name, "--yes")


@pytest.mark.parametrize("call_pattern", MIRROR_CALLS)
@pytest.mark.parametrize("has_effect", [False, True])
def test_mirror_continues_and_fails_back_after_any_failed_call(cluster, second_cluster, run_recipe,
                                                               call_pattern, has_effect):
    def fail_run():
        write_block(cluster, "disk", 1)
        script = f"FAULT='{call_pattern}' HAS_EFFECT={has_effect}{FAULT_INJECTOR}{MIRROR}"
        assert run_recipe(script, volume_name="disk", check=False).returncode != 0
        assert set(list_names(cluster)) & set(list_names(second_cluster))

    def assert_is_mirrored():
        assert read_volume(cluster, "disk") == read_volume(second_cluster, "disk")
        [name] = list_names(cluster)
        assert list_names(second_cluster) == [name]

    cluster.run("volume", "create", "disk", "--size", MIB)
    run_recipe(MIRROR, volume_name="disk")
    fail_run()
    fail_run()
    run_recipe(MIRROR, volume_name="disk")
    assert_is_mirrored()
    fail_run()
    write_block(second_cluster, "disk", 2)
    expected = read_volume(second_cluster, "disk")
    roll_back_to_common_snapshot(cluster, second_cluster)
    run_recipe(MIRROR, second_cluster, cluster, "disk")
    assert_is_mirrored()
    assert read_volume(cluster, "disk") == expected


def test_mirror_without_a_common_snapshot_deletes_and_accumulates_nothing(cluster, second_cluster,
                                                                          run_recipe):
    for target, name in ((cluster, "mirror-a"), (second_cluster, "mirror-b")):
        target.run("volume", "create", "disk", "--size", MIB)
        target.run("snapshot", "create", "disk", name)
    assert_fails(run_recipe(MIRROR, volume_name="disk", check=False), "already exists")
    assert (list_names(cluster), list_names(second_cluster)) == (["mirror-a"], ["mirror-b"])


def test_clone_that_has_grown_fails_back(cluster, second_cluster, run_recipe):
    cluster.run("volume", "create", "image", "--size", MIB)
    for block_index in range(8):
        write_block(cluster, "image", block_index)
    cluster.run("snapshot", "create", "image", "v1")
    cluster.run("volume", "clone", "image", "disk", "--snapshot", "v1")
    run_recipe(MIRROR, volume_name="disk")
    cluster.run("volume", "resize", "disk", "--size", 2 * MIB)
    for block_index in (1, 300):  # They are never mirrored.
        write_block(cluster, "disk", block_index)
    write_block(second_cluster, "disk", 2)
    with connect(get_uri(second_cluster, "disk")) as handle:
        handle.trim(2 * BLOCK_SIZE, 4 * BLOCK_SIZE)  # The clone inherits data there.
    assert_fails(run_recipe(MIRROR, second_cluster, cluster, "disk", check=False), "written since")
    roll_back_to_common_snapshot(cluster, second_cluster)
    run_recipe(MIRROR, second_cluster, cluster, "disk")
    assert read_volume(cluster, "disk", 2 * MIB) == read_volume(second_cluster, "disk") + bytes(MIB)
    write_block(cluster, "disk", 301)
    run_recipe(MIRROR, volume_name="disk")
    assert read_volume(cluster, "disk", 2 * MIB) == read_volume(second_cluster, "disk", 2 * MIB)


def test_database_accepts_its_backup_and_its_mirror(request, cluster, second_cluster, directory,
                                                    run_recipe):
    if not request.config.getoption("--postgresql"):
        pytest.skip("needs --postgresql")
    database = PostgreSQL()
    initramfs = build_initramfs(directory, ["mke2fs", "e2fsck", *database.programs],
                                database.data_paths)

    @contextlib.contextmanager
    def boot_guest(target, volume_name):
        arguments = get_attach_arguments(target, volume_name, "vhost-user")
        with contextlib.closing(Guest(directory, initramfs, arguments)) as guest:
            guest.wait_for_boot()
            yield guest
            guest.assert_no_io_errors()

    def wait_for_commits():
        target_count = database.count_commits(guest) + COMMITS_PER_STEP
        cluster.wait_until(lambda: database.count_commits(guest) >= target_count,
                           "commits continue")
        return target_count

    cluster.run("volume", "create", "db0", "--size", "256M")
    with boot_guest(cluster, "db0") as guest:
        guest.run("/usr/sbin/mke2fs -q -t ext4 -b 4096 /dev/vda; mount -o discard /dev/vda /mnt")
        database.start_load(guest)
        wait_for_commits()
        run_recipe(FULL)
        run_recipe(MIRROR)
        cluster.kill("node0")
        commit_counts = {"db0-restored": wait_for_commits()}
        run_recipe(INCREMENTAL)
        second_cluster.kill("node1")
        run_recipe(MIRROR)
        cluster.start("node0")
        commit_counts["db0"] = wait_for_commits()
        run_recipe(MIRROR)
    second_cluster.start("node1")
    [copy] = list_snapshots(second_cluster, "db0")
    assert [snapshot["name"] for snapshot in list_snapshots(cluster, "db0")] == [
        "monday", copy["name"]]
    run_recipe(RESTORE, second_cluster)
    for volume_name, commit_count in commit_counts.items():
        with boot_guest(second_cluster, volume_name) as guest:
            guest.run("mount /dev/vda /mnt; umount /mnt; e2fsck -f -n /dev/vda")
            guest.run("mount /dev/vda /mnt")
            assert database.recover_and_count_commits(guest) >= commit_count
