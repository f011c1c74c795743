"""`import` of a compressed image that ends inside, or exactly with, its last cluster."""

import random

import pytest

from harness.cluster import MIB
from harness.processes import run_command


@pytest.mark.parametrize("driver, options", [
    ("qcow", []),
    ("qcow2", []),
    ("qcow2", ["-o", "compat=0.10"]),
    ("qcow2", ["-o", "extended_l2=on"]),
    ("qcow2", ["-o", "compression_type=zstd"]),
])
def test_truncated_compressed_cluster_is_refused(cluster, directory, driver, options):
    generator = random.Random(1)
    words = [generator.randbytes(generator.randrange(2, 9)).hex().encode() for _ in range(3000)]
    content = b" ".join(generator.choices(words, k=200_000))[:MIB]
    raw_path, image_path, export_path = (directory / name for name in ("raw", "image", "export"))
    raw_path.write_bytes(content)
    # qemu-img 7.2 exits 1 after it has written a complete compressed qcow image.
    run_command("qemu-img", "convert", "-c", "-f", "raw", "-O", driver, *options, raw_path,
                image_path, check=driver != "qcow")
    unpadded_image = image_path.read_bytes().rstrip(b"\0")
    command = ("volume", "import", "db", image_path, "--format", driver)
    for missing_size in (4, 30, 200, 1024, 4096):
        image_path.write_bytes(unpadded_image[:-missing_size])
        assert cluster.run(*command, check=False).returncode == 1, missing_size
    image_path.write_bytes(unpadded_image + b"\0")  # A stream's last byte may be 0.
    cluster.run(*command)
    cluster.run("volume", "export", "db", export_path)
    assert export_path.read_bytes() == content
