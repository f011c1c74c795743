"""`import` of an image that lacks a part of its last sector, which qemu-img reads as zeros."""

import random

import pytest

from harness.cluster import MIB
from harness.processes import run_command


@pytest.mark.parametrize("driver, options", [
    ("qcow2", ["-c", "-o", "compression_type=zstd,cluster_size=512K"]),
    ("vhdx", ["-o", "block_size=1M"]),
], ids=["zstd", "vhdx"])
@pytest.mark.parametrize("missing_size", [0, 30])
def test_image_is_imported_only_if_complete(cluster, directory, driver, options, missing_size):
    # zstd stores the random bytes in uncompressed blocks.
    content = b"x" * (2 * MIB - MIB // 4) + random.Random(1).randbytes(MIB // 4)
    raw_path, image_path = directory / "raw", directory / "image"
    raw_path.write_bytes(content)
    run_command("qemu-img", "convert", "-f", "raw", "-O", driver, *options, raw_path, image_path)
    if missing_size:
        image_path.write_bytes(image_path.read_bytes().rstrip(b"\0")[:-missing_size])
    result = cluster.run("volume", "import", "db", image_path, "--format", driver, check=False)
    assert result.returncode == (1 if missing_size else 0), result
