"""The recipes of docs/backup.md, as they are printed."""

import contextlib
import os
import re
from pathlib import Path

import pytest

from harness.cluster import MIB, Cluster
from harness.databases import PostgreSQL
from harness.guest import Guest, build_initramfs, get_attach_arguments
from harness.ports import reserve_ports
from harness.processes import assert_fails, run_command
from harness.snapshots import ModelVolume, get_uri, list_snapshots
from harness.volume import connect

MANUAL = Path(__file__).parents[2] / "docs" / "backup.md"
FULL, INCREMENTAL, RESTORE, MIRROR = re.findall(r"```sh\n(.*?)```", MANUAL.read_text(), re.DOTALL)
COMMITS_PER_STEP = 50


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
