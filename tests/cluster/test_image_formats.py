"""`volume import` of files that are not raw images: refusal by name, and conversion on request."""

import bz2
import gzip
import io
import json
import lzma
import os
import random
import shutil
import signal
import struct
import subprocess
import tarfile
import zipfile
from pathlib import Path

import pytest

from harness.cluster import BLOCK_SIZE, MIB
from harness.processes import TIMEOUT_SECONDS, run_command

# Neither size nor data is aligned to 4 KiB.
DISK_SIZE = 24 * MIB + 512

# The name in the refusal, the driver and the options of each image that qemu-img creates.
DISK_FORMATS = [
    ("qcow2", "qcow2", []),
    ("qcow2", "qcow2", ["-c"]),
    ("qcow2", "qcow2", ["-o", "cluster_size=512,compat=0.10", "-S", 512]),
    ("qcow", "qcow", []),
    ("QED", "qed", []),
    ("VDI", "vdi", []),
    ("VMDK", "vmdk", []),
    ("VMDK", "vmdk", ["-o", "subformat=streamOptimized"]),
    ("VHD", "vpc", ["-o", "force_size=on"]),
    ("VHD", "vpc", ["-o", "force_size=on,subformat=fixed"]),
    ("VHDX", "vhdx", []),
    ("Parallels", "parallels", []),
]


@pytest.fixture
def disk(directory):
    path = directory / "disk.raw"
    generator = random.Random(1)
    with path.open("wb") as file:
        for offset, size in [(0, 3 * MIB), (9 * MIB + 512, 512), (9 * MIB + 2048, 5000),
                             (DISK_SIZE - 10, 10)]:
            file.seek(offset)
            file.write(generator.randbytes(size))
    return path


def convert(disk, driver, *options):
    path = disk.with_name("image")
    path.unlink(missing_ok=True)
    run_command("qemu-img", "convert", "-f", "raw", "-O", driver, *options, disk, path)
    return path


def make_import_command(cluster, *arguments):
    return [cluster.executable, "--config", cluster.get_config_path(), "volume", "import", "db",
            *map(str, arguments)]


def run_import(cluster, *arguments, **options):
    return subprocess.run(make_import_command(cluster, *arguments), capture_output=True,
                          timeout=TIMEOUT_SECONDS, **options)


def import_from_pipe(cluster, path, *arguments):
    return run_import(cluster, "-", "--size", path.stat().st_size, *arguments,
                      input=path.read_bytes())


def list_volumes(cluster):
    return json.loads(cluster.run("volume", "list", "--json").stdout)


def assert_refused(cluster, result, message):
    assert result.returncode == 1 and message.encode() in result.stderr, result.stderr
    assert list_volumes(cluster) == []


def assert_refused_by_name(cluster, path, name):
    for result in (run_import(cluster, path), import_from_pipe(cluster, path)):
        assert_refused(cluster, result, f"is a {name} file, not a raw image")


def assert_imported(cluster, result, expected_path):
    """Also deletes the volume."""
    assert result.returncode == 0, result.stderr
    output = cluster.directory / "output.raw"
    cluster.run("volume", "export", "db", output, "--overwrite")
    expected = expected_path.read_bytes()
    is_identical = output.read_bytes() == expected + bytes(-len(expected) % BLOCK_SIZE)
    assert is_identical, result.args
    cluster.run("volume", "delete", "db", "--yes")


def test_disk_format_is_refused_by_name_and_converted_on_request(cluster, disk):
    for name, driver, options in DISK_FORMATS:
        path = convert(disk, driver, *options)
        assert_refused_by_name(cluster, path, name)
        result = run_import(cluster, path, "--format", driver)
        assert_imported(cluster, result, disk)
        assert b"3 MiB of data" in result.stdout


def test_size_option_is_compared_with_the_disk_in_the_image(cluster, directory):
    disk_path = directory / "disk.raw"
    disk_path.write_bytes(b"data".ljust(8 * MIB, b"\0"))
    path = convert(disk_path, "qcow2")
    file_size = path.stat().st_size
    result = run_import(cluster, path, "--format", "qcow2", "--size", file_size)
    assert_refused(cluster, result, f"has {8 * MIB} bytes, but --size is {file_size}")
    result = run_import(cluster, path, "--format", "qcow2", "--size", "8M")
    assert_imported(cluster, result, disk_path)


def make_tar(member_name, content):
    output = io.BytesIO()
    with tarfile.open(fileobj=output, mode="w") as archive:
        member = tarfile.TarInfo(member_name)
        member.size = len(content)
        archive.addfile(member, io.BytesIO(content))
    return output.getvalue()


def make_zip(content):
    output = io.BytesIO()
    with zipfile.ZipFile(output, "w") as archive:
        archive.writestr("disk.raw", content)
    return output.getvalue()


def test_archive_is_refused_by_name_unless_it_is_declared_raw(cluster, directory):
    content = random.Random(1).randbytes(10000)
    path = directory / "archive"
    for name, archive in [("gzip", gzip.compress(content)), ("bzip2", bz2.compress(content)),
                          ("xz", lzma.compress(content)), ("zip", make_zip(content)),
                          ("LZMA", lzma.compress(content, lzma.FORMAT_ALONE)),
                          ("tar or OVA", make_tar("appliance.ovf", content)),
                          ("zstd", bytes.fromhex("28b52ffd") + content),
                          ("lz4", bytes.fromhex("04224d18") + content),
                          ("DMG", content + b"koly\0\0\0\4\0\0\2\0".ljust(512, b"\0")),
                          ("7z", bytes.fromhex("377abcaf271c") + content)]:
        path.write_bytes(archive)
        assert_refused_by_name(cluster, path, name)
        assert_refused(cluster, run_import(cluster, path, "--format", "vmdk"), f"is a {name} file")
    assert_imported(cluster, import_from_pipe(cluster, path, "--raw"), path)
    assert_imported(cluster, run_import(cluster, path, "--format", "raw"), path)


def test_raw_disk_that_holds_another_format_is_imported(cluster, directory, disk):
    path = directory / "raw"
    iso_image = bytes(32768) + b"\1CD001\1".ljust(2048, b"\0")
    for content in [bytes(512) + convert(disk, "qcow2").read_bytes(),
                    bytes(MIB) + convert(disk, "vpc", "-o", "subformat=fixed").read_bytes(),
                    b"LUKS\xba\xbe\0\2".ljust(MIB, b"\0"), iso_image, b"x"]:
        path.write_bytes(content)
        assert_imported(cluster, run_import(cluster, path), path)
        assert_imported(cluster, import_from_pipe(cluster, path), path)


def assert_reference_is_not_opened(cluster, path, driver, referenced_path, message):
    """Opening the FIFO that stands for the referenced file would block, or fail differently."""
    saved_path = referenced_path.rename(referenced_path.with_name("saved"))
    os.mkfifo(referenced_path)
    result = run_import(cluster, path, "--format", driver)
    assert_refused(cluster, result, f"refers to {message}")
    assert b"qemu-img:" not in result.stderr
    saved_path.replace(referenced_path)


def test_other_files_are_read_only_on_request(cluster, directory, disk):
    def check_image(path, driver, referenced_path, message):
        assert_reference_is_not_opened(cluster, path, driver, referenced_path, message)
        result = run_import(cluster, path, "--format", driver, "--follow-references")
        assert_imported(cluster, result, disk)

    overlay = directory / "overlay"
    for driver in ("qcow2", "qed", "vmdk"):
        base = convert(disk, driver)
        run_command("qemu-img", "create", "-f", driver, "-b", base.name, "-F", driver, overlay)
        check_image(overlay, driver, base, "a backing file")

    data_path = directory / "data"
    check_image(convert(disk, "qcow2", "-o", f"data_file={data_path}"), "qcow2", data_path,
                "an external data file")

    descriptor = convert(disk, "vmdk", "-o", "subformat=monolithicFlat")
    text = descriptor.read_bytes()
    for content in (text, text.removeprefix(b"# Disk DescriptorFile\n")):
        descriptor.write_bytes(content)
        assert_refused_by_name(cluster, descriptor, "VMDK descriptor")
        check_image(descriptor, "vmdk", directory / "image-flat", "extent files")
    # A sparse header without a capacity, and the descriptor in sector 1.
    descriptor.write_bytes((b"KDMV\1".ljust(28, b"\0") + b"\1").ljust(512, b"\0") + text)
    assert_reference_is_not_opened(cluster, descriptor, "vmdk", directory / "image-flat",
                                   "extent files")


def test_file_name_stays_text(cluster, directory, disk):
    path = convert(disk, "qcow2")
    for name in ["-n", "file:image", "json:{}", "a,driver=raw $(b) 'c'", os.fsdecode(b"\xff")]:
        path = path.rename(directory / name)
        result = run_import(cluster, "--format", "qcow2", "--", name, cwd=directory)
        assert_imported(cluster, result, disk)
    with path.open("rb") as file:
        assert_imported(cluster, run_import(cluster, "-", "--format", "qcow2", stdin=file), disk)


def test_impossible_conversion_leaves_no_volume(cluster, directory, disk):
    assert_refused(cluster, run_import(cluster, disk, "--format", "vmdk"), "raw or unknown file")
    path = convert(disk, "vpc")
    content = bytearray(path.read_bytes())
    content[63] = 4
    path.write_bytes(content)
    assert_refused(cluster, run_import(cluster, path, "--format", "vhd"), "differencing VHD")

    path = convert(disk, "qcow2")
    assert_refused(cluster, import_from_pipe(cluster, path, "--format", "qcow2"), "a pipe")
    assert_refused(cluster, run_import(cluster, path, "--format", "qcow2", env={"PATH": directory}),
                   "install qemu-utils")


def test_truncated_image_is_refused(cluster, disk):
    for _, driver, options in DISK_FORMATS:
        path = convert(disk, driver, *options)
        os.truncate(path, path.stat().st_size // 2 // MIB * MIB)
        result = run_import(cluster, path, "--format", driver)
        assert result.returncode == 1 and list_volumes(cluster) == [], (driver, options)


def test_image_that_ends_inside_its_last_cluster_is_refused(cluster, directory):
    disk = directory / "disk.raw"
    disk.write_bytes(random.Random(1).randbytes(4 * MIB))
    for driver, options in [("qcow2", []), ("qcow2", ["-o", "cluster_size=2M"]), ("qcow", []),
                            ("vmdk", []), ("parallels", [])]:
        path = convert(disk, driver, *options)
        os.truncate(path, path.stat().st_size - 100)
        assert_refused(cluster, run_import(cluster, path, "--format", driver), "is truncated")


@pytest.mark.parametrize("driver", ["qcow", "qcow2"])
def test_image_that_ends_inside_its_last_l2_table_is_refused(cluster, directory, driver):
    path = directory / "image"
    run_command("qemu-img", "create", "-f", driver, path, "2M")
    run_command("qemu-io", "-f", driver, "-c", "write 1M 4k", path)
    content = path.read_bytes()
    l1_offset, = struct.unpack_from(">Q", content, 40)
    l1_entry, = struct.unpack_from(">Q", content, l1_offset)
    os.truncate(path, l1_entry % (1 << 56) + 8)
    assert_refused(cluster, run_import(cluster, path, "--format", driver), "is truncated")


def test_truncated_referenced_file_is_refused(cluster, directory, disk):
    def check_refusal(path, driver, referenced_path):
        os.truncate(referenced_path, 2 * MIB)
        result = run_import(cluster, path, "--format", driver, "--follow-references")
        assert_refused(cluster, result, str(referenced_path))

    for driver in ("qcow2", "qcow"):
        base, overlay = convert(disk, driver), directory / "overlay"
        run_command("qemu-img", "create", "-f", "qcow2", "-b", base, "-F", driver, overlay)
        check_refusal(overlay, "qcow2", base)
    data_path = directory / "data"
    check_refusal(convert(disk, "qcow2", "-o", f"data_file={data_path}"), "qcow2", data_path)
    check_refusal(convert(disk, "vmdk", "-o", "subformat=monolithicFlat"), "vmdk",
                  directory / "image-flat")


def test_vmdk_with_several_extents_is_checked_in_each_file(cluster, directory):
    path = directory / "image"
    run_command("qemu-img", "create", "-f", "vmdk", "-o", "subformat=twoGbMaxExtentFlat", path,
                "2049M")
    run_command("qemu-io", "-f", "vmdk", "-c", "write 2047M 2M", path)
    arguments = [path, "--format", "vmdk", "--follow-references"]
    assert b"2 MiB of data" in run_import(cluster, *arguments).stdout
    cluster.run("volume", "delete", "db", "--yes")
    os.truncate(directory / "image-f002", MIB // 2)
    assert_refused(cluster, run_import(cluster, *arguments), "image-f002' is truncated")


def test_vmdk_descriptor_is_imported_whole_or_refused(cluster, directory):
    def import_descriptor(middle_line):
        path = directory / "disk.vmdk"
        path.write_text('# Disk DescriptorFile\nversion=1\nCID=fffffffe\nparentCID=ffffffff\n'
                        'createType="twoGbMaxExtentFlat"\n'
                        f'RW 2048 FLAT "a" 0\n{middle_line}\nRW 2048 FLAT "c" 0\n')
        return run_import(cluster, path, "--format", "vmdk", "--follow-references")

    for name in "abc":
        (directory / name).write_bytes(name.encode() * MIB)
    expected_path = directory / "expected"
    expected_path.write_bytes(b"a" * MIB + b"b" * MIB + b"c" * MIB)
    assert_imported(cluster, import_descriptor('RW 2048 FLAT "b" 0'), expected_path)
    for line in ("RW 2048 ZERO", 'RDONLY 2048 FLAT "b" 0', '\nRW 2048 FLAT "b" 0'):
        assert_refused(cluster, import_descriptor(line), "misreads the extents")


@pytest.mark.parametrize("subformat", ["fixed", "dynamic"])
def test_vhd_keeps_the_sectors_beyond_its_geometry(cluster, disk, subformat):
    path = convert(disk, "vpc", "-o", f"force_size=on,subformat={subformat}")
    content = bytearray(path.read_bytes())
    footer = content[-512:]
    footer[28:32] = b"vbox"
    struct.pack_into(">HBBII", footer, 56, DISK_SIZE // 512 // (4 * 17), 4, 17, footer[63], 0)
    struct.pack_into(">I", footer, 64, ~sum(footer) % (1 << 32))
    content[-512:] = footer
    if subformat == "dynamic":
        content[:512] = footer
    path.write_bytes(content)
    assert_imported(cluster, run_import(cluster, path, "--format", "vhd"), disk)


def test_conversion_transfers_only_allocated_data(cluster, directory):
    path = directory / "image"
    run_command("qemu-img", "create", "-f", "qcow2", path, "6G")
    run_command("qemu-io", "-f", "qcow2", "-c", "write -P 7 5G 64k", path)
    assert b"(6 GiB): 64 KiB of data" in run_import(cluster, path, "--format", "qcow2").stdout
    run_command("qemu-img", "compare", "-f", "qcow2", "-F", "raw", path,
                cluster.run("volume", "uri", "db").stdout.strip())


@pytest.mark.parametrize("victim", ["walbd", "qemu-img"])
def test_interrupted_conversion_leaves_no_volume(cluster, directory, disk, victim):
    path = convert(disk, "qcow2")
    wrapper = directory / "qemu-img"
    wrapper.write_text(f'#!/bin/sh\n[ "$1" = convert ] && set -- "$@" -r 100k\n'
                       f'exec {shutil.which("qemu-img")} "$@"\n')
    wrapper.chmod(0o700)
    with subprocess.Popen(make_import_command(cluster, path, "--format", "qcow2"),
                          env={"PATH": directory}) as process:
        cluster.wait_until(lambda: list_volumes(cluster), "the import starts")
        converter_pid = int(Path(f"/proc/{process.pid}/task/{process.pid}/children").read_text())
        os.kill(process.pid if victim == "walbd" else converter_pid, signal.SIGTERM)
        assert process.wait(TIMEOUT_SECONDS) == 1
    assert list_volumes(cluster) == []
    assert not Path(f"/proc/{converter_pid}").exists()
