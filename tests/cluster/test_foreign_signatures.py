"""No tool takes a store for the RAID member or file system that its device was before."""

import hashlib
import os
import struct
import zlib
from functools import partial

import pytest

from harness.cluster import MIB
from harness.disks import attach_loop_device, read_nonzero_blocks
from harness.fixtures import check_fixture_volumes, load_fixture_cluster
from harness.processes import run_command

# Not a multiple of 4 KiB, so the last sector is outside every block of the store.
DEVICE_SIZE = 256 * MIB + 512
MD_MAGIC = 0xA92B4EFC
LVM_CHECKSUM_SEED = 0xF597A6CF


def write_bytes(path, offset, content):
    with path.open("r+b") as file:
        os.pwrite(file.fileno(), content, offset)
        os.fsync(file.fileno())


def write_md_superblock(offset, path):
    superblock = bytearray(struct.pack("<II", MD_MAGIC, 1).ljust(256, b"\0"))
    struct.pack_into("<Q", superblock, 144, offset // 512)
    struct.pack_into("<I", superblock, 216, sum(struct.unpack("<64I", superblock)) % (1 << 32))
    write_bytes(path, offset, superblock)


def write_zfs_uberblocks(path):
    for label_offset in (0, MIB // 4, 256 * MIB - MIB // 2, 256 * MIB - MIB // 4):
        write_bytes(path, label_offset + MIB // 8,
                    128 * struct.pack("<QQ", 0x00BAB10C, 5000).ljust(1024, b"\0"))


def write_lvm_label(path):
    content = (struct.pack("<I", 32) + b"LVM2 001" + 32 * b"a").ljust(492, b"\0")
    checksum = zlib.crc32(content, LVM_CHECKSUM_SEED ^ 0xFFFFFFFF) ^ 0xFFFFFFFF
    write_bytes(path, 512, b"LABELONE" + struct.pack("<QI", 1, checksum) + content)


SIGNATURE_WRITERS = {
    "md 0.90": lambda path: write_bytes(path, 256 * MIB - 65536,
                                        struct.pack("<III", MD_MAGIC, 0, 90)),
    "md 1.0": partial(write_md_superblock, 256 * MIB - 8192),
    "md 1.1": partial(write_md_superblock, 0),
    "md 1.2": partial(write_md_superblock, 4096),
    "Intel RAID": lambda path: write_bytes(path, DEVICE_SIZE - 1024,
                                           b"Intel Raid ISM Cfg Sig. 1.1.00"),
    "Promise RAID": lambda path: write_bytes(path, DEVICE_SIZE - 3087 * 512,
                                             b"Promise Technology, Inc."),
    "bcache": lambda path: write_bytes(path, 4096, struct.pack("<QQQ", 0, 8, 1) + bytes.fromhex(
        "c68573f64e1a45ca8265f57f48ba6d81")),
    "LVM": write_lvm_label,
    "ZFS": write_zfs_uberblocks,
    "GPT": partial(run_command, "sh", "-c", 'printf "label: gpt\\n,\\n" | sfdisk "$0"'),
    "LUKS2": partial(run_command, "sh", "-c", 'echo password | cryptsetup luksFormat "$0" '
                     "--pbkdf=pbkdf2 --pbkdf-force-iterations=1000"),
    "btrfs": partial(run_command, "mkfs.btrfs"),
    "ext4": partial(run_command, "mkfs.ext4"),
    "swap": partial(run_command, "mkswap"),
}


def list_signatures(path):
    return run_command("wipefs", "--no-act", "--noheadings", path).stdout.splitlines()


def create_file(path):
    path.write_bytes(b"")
    os.truncate(path, DEVICE_SIZE)


@pytest.fixture(params=["file", pytest.param("loop device", marks=pytest.mark.root)])
def device_path(request, directory, resources):
    path = directory / "device"
    create_file(path)
    if request.param == "loop device":
        path = resources.enter_context(attach_loop_device(path, DEVICE_SIZE))
    return path


def use_device(cluster, path):
    cluster.set_store_path("node0", path)
    with cluster.edit_config("node0") as config:
        del config["node"]["stores"][0]["size"]


@pytest.fixture
def store_path(new_cluster, device_path):
    new_cluster.configure()
    use_device(new_cluster, device_path)
    return device_path


def test_forced_format_leaves_no_signature(new_cluster, store_path):
    for name, write_signature in SIGNATURE_WRITERS.items():
        write_signature(store_path)
        assert list_signatures(store_path), name
        new_cluster.run("node", "format", "--force", store_path, "--config",
                        new_cluster.get_config_path("node0"))
        assert list_signatures(store_path) == [], name


def test_format_of_a_sparse_file_allocates_neither_end(new_cluster):
    new_cluster.configure(journal_size=4 * MIB)
    path = new_cluster.get_store_path("node0")
    new_cluster.run("node", "format", "--force", path, "--config",
                    new_cluster.get_config_path("node0"))
    assert path.stat().st_blocks * 512 < 4 * MIB + MIB // 4


def assert_node_leaves_store_unchanged(cluster, path, message):
    def hash_store():
        with path.open("rb") as file:
            return hashlib.file_digest(file, "sha256").digest()

    expected_hash = hash_store()
    result = run_command("timeout", 30, cluster.executable, "node", "--config",
                         cluster.get_config_path("node0"), check=False)
    assert result.returncode == 1 and message in result.stderr, result
    assert hash_store() == expected_hash


@pytest.mark.cluster_options(store_size="256M")
def test_store_that_another_program_has_taken_over_is_left_unchanged(cluster, directory):
    cluster.stop("node0")
    path = cluster.get_store_path("node0")
    run_command("cp", "--sparse=always", path, directory / "original")
    for name in ("GPT", "md 1.2", "LUKS2", "btrfs", "ext4"):
        run_command("cp", "--sparse=always", directory / "original", path)
        SIGNATURE_WRITERS[name](path)
        assert_node_leaves_store_unchanged(cluster, path, "holds foreign data")


@pytest.mark.cluster_options(store_size="256M")
def test_store_that_has_become_a_swap_area_is_left_unchanged(cluster):
    cluster.stop("node0")
    path = cluster.get_store_path("node0")
    run_command("/usr/sbin/mkswap", path)
    assert cluster.run_dev("start", "node0", check=False).returncode == 1
    assert 'TYPE="swap"' in run_command("/usr/sbin/blkid", "-p", path).stdout


def test_store_with_a_zeroed_header_is_left_unchanged(cluster):
    cluster.stop("node0")
    path = cluster.get_store_path("node0")
    write_bytes(path, 0, bytes(MIB))
    assert_node_leaves_store_unchanged(cluster, path, "the journal of a store, but no superblock")


def test_start_erases_the_signatures_that_a_format_of_release_0_1_left(new_cluster, device_path,
                                                                       directory):
    cluster, store_path = new_cluster, device_path
    load_fixture_cluster(cluster, "v1")
    for offset, block in read_nonzero_blocks(cluster.get_store_path("node0")):
        write_bytes(store_path, offset, block)
    use_device(cluster, store_path)
    original_path = directory / "original"
    for name in ("md 0.90", "md 1.0", "md 1.2", "GPT", "LUKS2", "btrfs"):
        create_file(original_path)
        SIGNATURE_WRITERS[name](original_path)
        for offset, block in read_nonzero_blocks(original_path):
            if 0 < offset < MIB // 4 or offset >= 255 * MIB:
                write_bytes(store_path, offset, block)
    assert len(list_signatures(store_path)) >= 3
    cluster.start_all()
    assert list_signatures(store_path) == []
    check_fixture_volumes(cluster)
    assert cluster.get_statistic("node0", "checksum_error_count") == 0
