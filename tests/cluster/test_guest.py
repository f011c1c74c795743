"""A Linux guest uses a volume as its disk, with the arguments from `volume attach-args`."""

import contextlib
import hashlib
import random
import re
import time
from pathlib import Path

import pytest

from harness.cluster import MIB, NODES
from harness.databases import PostgreSQL, SQLite
from harness.guest import Guest, build_initramfs, build_uefi_disk, get_attach_arguments
from harness.volume import connect

FRONT_ENDS = ("vhost-user", "nbd")
COMMITS_PER_STEP = 100


@pytest.fixture
def boot_guest(cluster, directory, qemu_version):
    with contextlib.ExitStack() as stack:
        def boot(initramfs, volume, front_end, options=(), edit_arguments=list):
            arguments = edit_arguments(
                get_attach_arguments(cluster, volume.name, front_end, options=options))
            guest = stack.enter_context(contextlib.closing(Guest(directory, initramfs, arguments)))
            guest.wait_for_boot()
            return guest

        yield boot


@pytest.mark.parametrize("front_end", FRONT_ENDS)
def test_disk_properties_and_commands(volume, directory, boot_guest, front_end):
    content = random.randbytes(8 * MIB)
    with connect(volume.get_uri()) as handle:
        handle.pwrite(content, 0)
    guest = boot_guest(build_initramfs(directory, ["blkdiscard"]), volume, front_end)

    assert guest.run("cd /sys/block/vda; cat size ro queue/physical_block_size queue/write_cache "
                     "serial; echo; ls mq").splitlines() == [
        str(volume.size // 512), "0", "4096", "write through", volume.name, "0", "1"]
    assert guest.run("dd if=/dev/vda bs=4M count=2 iflag=direct status=none | md5sum").split()[
        0] == hashlib.md5(content).hexdigest()
    guest.run(f"""
        taskset 1 dd if=/dev/vda of=/dev/vda bs=4M count=1 seek=2 iflag=direct oflag=direct
        taskset 2 dd if=/dev/vda of=/dev/vda bs=512 count=3 seek=9 iflag=direct oflag=direct
        /usr/sbin/blkdiscard --offset {MIB} --length {MIB} /dev/vda
        /usr/sbin/blkdiscard --zeroout --offset {3 * MIB + 512} --length {MIB} /dev/vda""")
    guest.assert_no_io_errors()
    guest.close()

    expected = bytearray(content + content[:4 * MIB])
    expected[9 * 512:12 * 512] = content[:3 * 512]
    expected[MIB:2 * MIB] = expected[3 * MIB + 512:4 * MIB + 512] = bytes(MIB)
    with connect(volume.get_uri()) as handle:
        assert handle.pread(len(expected), 0) == expected


@pytest.mark.parametrize("front_end", FRONT_ENDS)
def test_read_only_disk_at_a_path_with_special_characters(cluster, volume, directory, boot_guest,
                                                          front_end):
    socket_directory = directory / "a b,'c\"$d&<"
    socket_directory.mkdir()
    cluster.stop("gateway0")
    with cluster.edit_config("gateway0") as config:
        config["gateway"]["listen"].insert(0, f"unix:{socket_directory}/nbd")
        config["gateway"]["vhost_user_directory"] = str(socket_directory)
    cluster.start("gateway0")
    with connect(volume.get_uri()) as handle:
        handle.pwrite(b"content", 0)
    guest = boot_guest(build_initramfs(directory), volume, front_end, ["--read-only"])
    assert guest.run("cat /sys/block/vda/ro; head -c 7 /dev/vda") == "1\ncontent"


def test_arguments_suit_the_installed_or_named_qemu(cluster, volume, qemu_version):
    def get_reconnect_option(*options):
        output = cluster.run("volume", "attach-args", volume.name, *options).stdout
        return re.search(r"reconnect\S*", output)[0]

    assert get_reconnect_option() == {7: "reconnect=1", 10: "reconnect-ms=1000"}[qemu_version]
    assert get_reconnect_option("--qemu-version", "7.2") == "reconnect=1"
    assert get_reconnect_option("--qemu-version", "10.2") == "reconnect-ms=1000"
    assert "expected MAJOR.MINOR" in cluster.run(
        "volume", "attach-args", volume.name, "--qemu-version", "new", check=False).stderr


def test_uefi_loads_a_boot_file_of_over_48_mib(volume, directory, boot_guest):
    content = random.randbytes(36 * MIB)  # The kernel adds 13 MiB.
    image = build_uefi_disk(directory, build_initramfs(directory, payload=content)).read_bytes()
    with connect(volume.get_uri()) as handle:
        for offset in range(0, len(image), MIB):
            handle.pwrite(image[offset:offset + MIB], offset)
    guest = boot_guest(None, volume, "vhost-user",
                       edit_arguments=lambda disk: [*disk, "-bios", "/usr/share/ovmf/OVMF.fd"])
    assert guest.run("md5sum /payload").split()[0] == hashlib.md5(content).hexdigest()


def test_queue_size_of_release_0_1_works_across_a_gateway_restart(cluster, volume, directory,
                                                                  boot_guest):
    """QEMU 10.0.13 gives the guest 1,024 descriptors, and asks for an in-flight region of 256."""
    content = random.randbytes(4 * MIB)
    with connect(volume.get_uri()) as handle:
        handle.pwrite(content, 0)
    guest = boot_guest(build_initramfs(directory), volume, "vhost-user",
                       edit_arguments=lambda disk: [
                           re.sub(r"queue-size=\d+", "queue-size=256", word) for word in disk])
    guest.run("dd if=/dev/vda of=/tmp/content bs=1M count=4 iflag=direct")
    cluster.pause(*NODES)
    guest.run("""for cpu in 1 2; do
                   taskset $cpu dd if=/tmp/content of=/dev/vda bs=4M seek=$cpu oflag=direct \\
                     >/dev/null 2>&1 && touch /tmp/done$cpu &
                 done""")
    cluster.wait_until(lambda: "write of" in cluster.read_log("gateway0"), "the writes wait")
    cluster.kill("gateway0")
    cluster.resume(*NODES)
    cluster.start("gateway0")
    guest.run("until [ -e /tmp/done1 -a -e /tmp/done2 ]; do sleep 0.1; done")
    guest.assert_no_io_errors()
    guest.close()
    with connect(volume.get_uri()) as handle:
        assert handle.pread(3 * len(content), 0) == 3 * content


def test_vhost_user_disk_grows_online_and_after_a_pause(cluster, volume, directory, boot_guest):
    guest = boot_guest(build_initramfs(directory), volume, "vhost-user")

    def wait_for_size(size):
        cluster.wait_until(lambda: int(guest.run("cat /sys/block/vda/size")) * 512 == size,
                           f"the guest's disk has {size} bytes")
        guest.run(f"dd if=/dev/vda of=/dev/vda bs=1M count=1 seek={size // MIB - 1} oflag=direct")

    cluster.run("volume", "resize", volume.name, "--size", 2 * volume.size)
    wait_for_size(2 * volume.size)
    guest.execute("stop")
    cluster.run("volume", "resize", volume.name, "--size", 3 * volume.size)
    guest.execute("cont")
    wait_for_size(3 * volume.size)
    guest.assert_no_io_errors()


def test_vhost_user_disk_continues_when_the_guest_resumes(cluster, volume, directory, boot_guest):
    """After the first restart, QEMU 7.2 notices further ones only when it resumes the guest."""
    guest = boot_guest(build_initramfs(directory), volume, "vhost-user")
    guest.run("""(while dd if=/dev/zero of=/dev/vda bs=4k count=100 oflag=direct; do
                    echo >>/tmp/progress; done) >/dev/null 2>&1 & touch /tmp/progress""")

    def wait_for_progress():
        guest.run("echo -n >/tmp/progress; until [ $(wc -l </tmp/progress) -gt 1 ]; do :; done")

    def count_sockets():
        return Path("/proc/net/unix").read_text().count(f"{cluster.directory}/gateway0/vhost/")

    for is_paused_during_restart in (True, False, False):
        wait_for_progress()
        if is_paused_during_restart:
            guest.execute("stop")
        cluster.kill("gateway0")
        cluster.start("gateway0")
        cluster.wait_until(lambda: count_sockets() == 2, "QEMU reconnects")
        guest.execute("stop")
        guest.execute("cont")
    wait_for_progress()
    guest.assert_no_io_errors()


@pytest.mark.parametrize("front_end, qemu_version", [
    ("vhost-user", 7), ("vhost-user", 10), ("nbd", 7)], indirect=["qemu_version"])
@pytest.mark.parametrize("database", [SQLite(), PostgreSQL()], ids=["sqlite", "postgresql"])
def test_database_survives_power_cuts_and_gateway_restarts(request, cluster, volume, directory,
                                                           boot_guest, front_end, database):
    if isinstance(database, PostgreSQL) and not request.config.getoption("--postgresql"):
        pytest.skip("needs --postgresql")
    initramfs = build_initramfs(directory, ["mke2fs", "e2fsck", *database.programs],
                                database.data_paths)
    guest = boot_guest(initramfs, volume, front_end)
    guest.run("/usr/sbin/mke2fs -q -t ext4 -b 4096 /dev/vda; mount -o discard /dev/vda /mnt")
    database.start_load(guest)
    # The database's own reads come from the page cache.
    guest.run("while sleep 0.2; do dd if=/dev/vda of=/dev/null bs=64k count=8 iflag=direct; done "
              ">/dev/null 2>&1 &")

    def wait_for_commits():
        target_count = database.count_commits(guest) + COMMITS_PER_STEP
        cluster.wait_until(lambda: database.count_commits(guest) >= target_count,
                           "commits continue")

    wait_for_commits()
    for node in NODES:
        cluster.kill(node)
        wait_for_commits()
        cluster.start(node)
        volume.wait_until_healthy()
    for stop, names in [(cluster.kill, ["gateway0"]), (cluster.stop, ["gateway0"]),
                        (cluster.kill, NODES), (cluster.kill, [*NODES, "gateway0"])]:
        stop(*names)
        cluster.start_all()
        wait_for_commits()
        volume.wait_until_healthy()
    guest.assert_no_io_errors()

    commit_count = database.count_commits(guest)
    cluster.kill(*NODES)
    if database.counts_commits_without_io:
        time.sleep(1)  # Any write that completes now is lost.
        commit_count = database.count_commits(guest)
    cluster.kill("gateway0")
    guest.close()
    cluster.start_all()
    guest = boot_guest(initramfs, volume, front_end)
    guest.run("mount /dev/vda /mnt; umount /mnt; e2fsck -f -n /dev/vda; mount /dev/vda /mnt")
    recovered_count = database.recover_and_count_commits(guest)
    print(f"{commit_count} commits seen, {recovered_count} recovered")
    assert recovered_count >= commit_count
    guest.assert_no_io_errors()
    guest.close()
    volume.wait_until_healthy()
    volume.verify()
    volume.assert_undamaged()
