"""Standard NBD clients on a healthy cluster."""

import filecmp
import json
import os
import random
import shutil
import subprocess

import nbd
import pytest

from harness.cluster import BLOCK_SIZE, JOURNAL_SIZE, MIB, NODES
from harness.disks import attach_loop_device
from harness.processes import run_command
from harness.volume import connect

IMAGE_SIZE = 11 * JOURNAL_SIZE
NOBODY_ID = 65534

pytestmark = pytest.mark.cluster_options(volatile_cache=False)
on_each_file_system = pytest.mark.parametrize("file_system", ["tmpfs", "ext4"])


@pytest.fixture
def image_path(directory):
    """A raw image of random data with one hole, which is larger than ten journals."""
    path = directory / "image.raw"
    with path.open("wb") as image:
        image.write(os.urandom(IMAGE_SIZE // 2))
        image.seek(4 * MIB, os.SEEK_CUR)
        image.write(os.urandom(IMAGE_SIZE - image.tell()))
    return path


def verify_after_ten_wraps(cluster, volume):
    volume.wait_until_healthy()
    volume.verify()
    volume.assert_undamaged()
    written_sizes = [cluster.get_statistic(node, "journal_written_bytes") for node in NODES]
    assert sorted(written_sizes)[1] >= 10 * JOURNAL_SIZE


@on_each_file_system
@pytest.mark.parametrize("pattern", [
    ["--rw=randwrite", "--bs=4k"],
    ["--rw=randrw", "--rwmixread=30", "--bsrange=512-128k", "--loops=2"],
], ids=["4k_writes", "mixed_sizes"])
def test_fio_verifies_its_data(cluster, create_volume, pattern):
    volume = create_volume(size=IMAGE_SIZE)
    run_command("fio", "--name=verify", "--ioengine=nbd", f"--uri={volume.get_uri()}", *pattern,
                "--iodepth=32", "--verify=crc32c", "--verify_fatal=1", "--verify_state_save=0")
    verify_after_ten_wraps(cluster, volume)


@on_each_file_system
def test_qemu_img_converts_and_compares(cluster, create_volume, image_path):
    volume = create_volume(size=IMAGE_SIZE)
    run_command("qemu-img", "convert", "-n", "-f", "raw", "-O", "raw", image_path, volume.get_uri())
    run_command("qemu-img", "compare", "-f", "raw", "-F", "raw", image_path, volume.get_uri())
    verify_after_ten_wraps(cluster, volume)


@on_each_file_system
def test_nbdcopy_copies_in_and_out_across_restart(cluster, create_volume, image_path, directory):
    volume = create_volume(size=IMAGE_SIZE)
    run_command("nbdcopy", "--connections=4", "--flush", image_path, volume.get_uri())
    verify_after_ten_wraps(cluster, volume)
    cluster.stop(*reversed(cluster.list_processes()))
    cluster.start_all()
    run_command("nbdcopy", volume.get_uri(), directory / "copy.raw")
    assert filecmp.cmp(image_path, directory / "copy.raw", shallow=False)


@on_each_file_system
@pytest.mark.sanitize
def test_qemu_io_reads_back_its_patterns(cluster, volume):
    commands = [f"write -P {pattern} 0 {JOURNAL_SIZE}" for pattern in range(1, 12)] + [
        "write -f -P 0x55 1001 9000", "write -z 20000 70000", "write -z -u 1M 1M", "discard 4M 1M",
        "flush", "read -P 11 0 1001", "read -P 0x55 1001 9000", "read -P 11 10001 9999",
        "read -P 0 20000 70000", "read -P 11 90000 4096", "read -P 0 1M 1M", "read -P 11 2M 2M",
        "read -P 0 4M 1M", "read -P 11 5M 1M", "read -P 0 32M 32M"]
    run_command("qemu-io", "-f", "raw", "--discard=unmap", volume.get_uri(),
                *(word for command in commands for word in ("-c", command)))
    verify_after_ten_wraps(cluster, volume)


@on_each_file_system
def test_nbdinfo_lists_exports_and_maps_holes(cluster, create_volume):
    volume = create_volume("first", 4096 * MIB)
    create_volume("second", MIB)
    exports = json.loads(run_command("nbdinfo", "--list", "--json", volume.get_uri()).stdout)
    assert {export["export-name"]: export["export-size"] for export in exports["exports"]} == {
        "first": volume.size, "second": MIB}
    for export in exports["exports"]:
        for feature in ("flush", "fua", "trim", "zero", "multi_conn"):
            assert export[f"can_{feature}"], feature

    with connect(volume.get_uri()) as handle:
        handle.pwrite(b"x" * MIB, 64 * MIB)
    extents = json.loads(run_command("nbdinfo", "--map", "--json", volume.get_uri()).stdout)
    data = [(extent["offset"], extent["length"]) for extent in extents if extent["type"] == 0]
    assert len(data) == 1 and data[0][0] <= 64 * MIB and sum(data[0]) >= 65 * MIB
    assert data[0][1] < volume.size // 100


@pytest.mark.sanitize
@pytest.mark.cluster_options(nbd_tcp=True)
def test_requests_of_any_alignment_match_model(cluster, create_volume):
    volume = create_volume(size=40 * MIB)
    generator = random.Random(1)
    model = bytearray(volume.size)
    with connect(cluster.run("volume", "uri", volume.name, "--tcp").stdout.strip()) as handle:
        model[1:32 * MIB + 1] = generator.randbytes(32 * MIB)
        handle.pwrite(model[1:32 * MIB + 1], 1, nbd.CMD_FLAG_FUA)
        for _ in range(1500):
            size = generator.randint(1, generator.choice([16, BLOCK_SIZE, 20 * BLOCK_SIZE]))
            offset = generator.choice([generator.randrange(MIB), volume.size - size])
            operation = generator.choice(["read", "write", "write", "zero"])
            if operation == "read":
                assert handle.pread(size, offset) == model[offset:offset + size]
            elif operation == "write":
                model[offset:offset + size] = generator.randbytes(size)
                handle.pwrite(model[offset:offset + size], offset)
            else:
                model[offset:offset + size] = bytes(size)
                handle.zero(size, offset)
        content = handle.pread(32 * MIB, 0) + handle.pread(8 * MIB, 32 * MIB)
    assert bytes(content) == bytes(model)
    volume.verify()


@pytest.mark.sanitize
@pytest.mark.cluster_options(nodes=5, stores_per_node=2)
def test_volumes_under_concurrent_load_stay_separate(cluster, create_volume):
    volumes = [create_volume(f"volume{index}", 32 * MIB) for index in range(4)]
    for volume in volumes:
        assert len({replica["node"] for replica in volume.get_info()["replicas"]}) == 3
    for load in [volume.start_load(depth=8) for volume in volumes]:
        load.wait_for_writes(JOURNAL_SIZE)
    for volume in volumes:
        volume.check_promises()


def test_resize_keeps_data_and_adds_zeros(cluster, create_volume):
    volume = create_volume(size=16 * MIB)
    volume.write_and_detach(4 * MIB)
    cluster.run("volume", "resize", volume.name, "--size", "64M")
    with connect(volume.get_uri()) as handle:
        assert handle.get_size() == 64 * MIB
    volume.scan()
    volume.write_and_detach(4 * MIB)
    volume.check_promises()


@pytest.mark.root
@on_each_file_system
def test_cluster_runs_as_normal_user(new_cluster, create_volume, directory, executable):
    os.chown(directory, NOBODY_ID, NOBODY_ID)
    for name in ("walbd", "nbd_history"):
        shutil.copy(executable.with_name(name), directory)
    new_cluster.executable = directory / "walbd"
    new_cluster.command_prefix = [
        "prlimit", f"--memlock={8 * MIB}", "--nofile=1024:4096",
        "setpriv", f"--reuid={NOBODY_ID}", f"--regid={NOBODY_ID}", "--clear-groups"]
    new_cluster.configure(volatile_cache=False)
    new_cluster.start_all()
    assert os.stat(f"/proc/{new_cluster.get_pid('node0')}").st_uid == NOBODY_ID
    volume = create_volume()
    volume.write_and_detach(10 * JOURNAL_SIZE)
    volume.check_promises()


@pytest.mark.root
def test_stores_run_on_block_devices(new_cluster, create_volume, directory, resources):
    if subprocess.run(["losetup", "--find"], capture_output=True).returncode != 0:
        pytest.skip("needs loop devices")
    new_cluster.configure(volatile_cache=False)
    for node in NODES:
        device = resources.enter_context(attach_loop_device(directory / node, 2048 * MIB))
        new_cluster.set_store_path(node, device)
    new_cluster.start_all()
    # udev defers a device's events while it cannot take this lock.
    subprocess.run(["flock", "--shared", "--nonblock", device, "true"], check=True)
    result = new_cluster.run("node", "format", device, "--force", "--config",
                             new_cluster.get_config_path(node), check=False)
    assert result.returncode == 1 and "in use" in result.stderr, result
    volume = create_volume()
    load = volume.start_load()
    load.wait_for_writes(10 * JOURNAL_SIZE)
    new_cluster.kill(*NODES)
    new_cluster.start(*NODES)
    load.wait_for_writes(JOURNAL_SIZE)
    volume.check_promises()
