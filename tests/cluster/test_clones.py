"""`walbd volume clone`, `flatten` and `rollback`, as docs/clones.md shows them."""

import contextlib
import json
import random

import pytest

from harness.access import start_confined_cluster
from harness.cluster import BLOCK_SIZE, MIB
from harness.databases import PostgreSQL, SQLite
from harness.guest import Guest, build_initramfs, get_attach_arguments
from harness.snapshots import get_uri
from harness.volume import connect

IMAGE_SIZE = 16 * MIB


def create_image(cluster, directory):
    """Returns the content of the snapshot v1 of the volume base, whose second half has no data."""
    content = random.Random(1).randbytes(IMAGE_SIZE // 2) + bytes(IMAGE_SIZE // 2)
    (directory / "image.raw").write_bytes(content)
    cluster.run("volume", "import", "base", directory / "image.raw")
    cluster.run("snapshot", "create", "base", "v1")
    return bytearray(content)


def change_content(handle, content, seed):
    generator = random.Random(seed)
    for size in [1, 512, BLOCK_SIZE, 70_000] * 20:
        offset = generator.randrange(len(content) - size)
        content[offset:offset + size] = data = generator.randbytes(size)
        handle.pwrite(data, offset)
    offset = generator.randrange(5 * MIB, 7 * MIB)
    content[offset:offset + 4 * MIB] = bytes(4 * MIB)
    handle.trim(4 * MIB, offset)


def export_volume(cluster, directory, name, *options):
    cluster.run("volume", "export", name, directory / "export.raw", "--overwrite", *options)
    return (directory / "export.raw").read_bytes()


def get_settings(cluster, name):
    return json.loads(cluster.run("volume", "info", name, "--json").stdout)["settings"]


def assert_refused(cluster, message, *arguments):
    result = cluster.run(*arguments, check=False)
    assert result.returncode != 0 and message in result.stderr, result.stderr


def test_clone_of_a_clone_is_exported_and_flattened_while_attached(cluster, directory):
    content = create_image(cluster, directory) + bytes(4 * MIB)
    cluster.run("volume", "clone", "base", "first", "--snapshot", "v1", "--size", len(content))
    assert get_settings(cluster, "first")["parent"]["volume"] == "base"
    with connect(get_uri(cluster, "first")) as handle:
        change_content(handle, content, 2)
        cluster.run("snapshot", "create", "first", "v2")
        change_content(handle, bytearray(content), 3)
    assert export_volume(cluster, directory, "first", "--snapshot", "v2") == content
    with connect(get_uri(cluster, "first", "--snapshot", "v2")) as handle:
        assert handle.pread(len(content), 0) == content

    cluster.run("volume", "clone", "first", "second", "--snapshot", "v2")
    assert export_volume(cluster, directory, "second") == content
    assert_refused(cluster, "2 clones: first, second", "volume", "delete", "base", "--yes")
    assert_refused(cluster, "was cloned", "volume", "rename", "base", "other")
    assert_refused(cluster, "1 clone: second", "snapshot", "delete", "first", "v2", "--yes")
    with connect(get_uri(cluster, "second")) as handle:
        change_content(handle, content, 4)
        cluster.run("volume", "flatten", "second")
        for name in ("first", "base"):
            cluster.run("volume", "delete", name, "--yes")
        change_content(handle, content, 5)
        assert handle.pread(len(content), 0) == content
    assert get_settings(cluster, "second")["parent"] is None
    cluster.run("volume", "verify", "second")


def test_confined_gateway_reads_its_clone_and_not_the_parent(new_cluster, directory):
    cluster = start_confined_cluster(new_cluster)
    content = create_image(cluster, directory)
    cluster.run("volume", "clone", "base", "vm", "--snapshot", "v1", "--count", 2)
    cluster.run("volume", "attach", "vm-1", "--to", "gateway0")
    uri = get_uri(cluster, "vm-1", "--gateway", "gateway0")
    cluster.kill("node0")
    with connect(uri) as handle:
        change_content(handle, content, 2)
        assert handle.pread(len(content), 0) == content
    with pytest.raises(Exception, match="policy|not granted"), connect(uri.replace("vm-1", "base")):
        pass


def test_rollback_keeps_newer_snapshots_and_bad_requests_change_nothing(cluster, directory):
    content = create_image(cluster, directory)
    newer_content = bytearray(content)
    with connect(get_uri(cluster, "base")) as handle:
        change_content(handle, newer_content, 2)
        assert_refused(cluster, "is attached by", "volume", "rollback", "base", "--snapshot", "v1",
                       "--yes")
    cluster.run("snapshot", "create", "base", "v2")
    for _ in range(2):
        cluster.run("volume", "clone", "base", "vm", "--snapshot", "v1", "--if-not-exists")
    for message, *arguments in [
        ("another parent", "clone", "base", "vm", "--snapshot", "v2", "--if-not-exists"),
        ("already exists", "clone", "base", "vm", "--snapshot", "v1"),
        ("has no snapshot v3", "clone", "base", "other", "--snapshot", "v3"),
        ("below the snapshot's", "clone", "base", "other", "--snapshot", "v1", "--size", "1M"),
        ("has no snapshot v3", "rollback", "base", "--snapshot", "v3", "--yes"),
        ("--snapshot is required", "rollback", "base"),
    ]:
        assert_refused(cluster, message, "volume", *arguments)
    for name, expected in (("v1", content), ("v2", newer_content)):
        result = cluster.run("volume", "rollback", "base", "--snapshot", name, "--yes", "--json")
        assert 0 < json.loads(result.stdout)["restored_bytes"] < IMAGE_SIZE
        assert export_volume(cluster, directory, "base") == expected
    assert export_volume(cluster, directory, "vm") == content


@pytest.mark.parametrize("database", [SQLite(), PostgreSQL()], ids=["sqlite", "postgresql"])
def test_golden_image_of_a_running_database_boots_on_both_front_ends(request, cluster, directory,
                                                                     database):
    if isinstance(database, PostgreSQL) and not request.config.getoption("--postgresql"):
        pytest.skip("needs --postgresql")
    initramfs = build_initramfs(directory, ["mke2fs", "e2fsck", "fstrim", *database.programs],
                                database.data_paths)
    with contextlib.ExitStack() as stack:
        def launch_guest(name, front_end):
            return stack.enter_context(contextlib.closing(
                Guest(directory, initramfs, get_attach_arguments(cluster, name, front_end))))

        cluster.run("volume", "create", "base", "--size", 256 * MIB)
        source = launch_guest("base", "vhost-user")
        source.wait_for_boot()
        source.run("/usr/sbin/mke2fs -q -t ext4 -b 4096 /dev/vda; mount /dev/vda /mnt")
        database.start_load(source)
        cluster.wait_until(lambda: database.count_commits(source) >= 100, "commits begin")
        commit_count = database.count_commits(source)
        cluster.run("snapshot", "create", "base", "v1")
        cluster.run("volume", "clone", "base", "vm", "--snapshot", "v1", "--count", 2)
        guests = [launch_guest("vm-0", "vhost-user"), launch_guest("vm-1", "nbd")]
        cluster.kill("node0")
        recovered_counts = set()
        for guest in guests:
            guest.wait_for_boot()
            guest.run("mount /dev/vda /mnt; fstrim /mnt; umount /mnt; e2fsck -f -n /dev/vda; "
                      "mount /dev/vda /mnt")
            recovered_counts.add(database.recover_and_count_commits(guest))
        assert len(recovered_counts) == 1 and min(recovered_counts) >= commit_count
        cluster.start("node0")
        cluster.run("volume", "flatten", "vm-0")
        guests[0].run("sync; echo 3 >/proc/sys/vm/drop_caches; find /mnt -type f | xargs md5sum")
        for guest in (source, *guests):
            guest.assert_no_io_errors()
