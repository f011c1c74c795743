"""`volume import` and `volume export`, and the space that volumes take and return."""

import contextlib
import json
import os
import pty
import random
import signal
import subprocess
import tempfile
import time
from pathlib import Path

import nbd
import pytest

from harness.cluster import BLOCK_SIZE, MIB, NODES
from harness.processes import TIMEOUT_SECONDS, run_command
from harness.volume import connect

IMAGE_SIZE = 64 * MIB + 1000
PADDING = bytes(-IMAGE_SIZE % BLOCK_SIZE)


@pytest.fixture
def image(directory):
    """Data, holes, stored zeros and a partial last block."""
    path = directory / "image with space.raw"
    generator = random.Random(1)
    with path.open("wb") as file:
        for offset, data in [(100, generator.randbytes(20 * MIB)), (30 * MIB, bytes(8 * MIB)),
                             (33 * MIB + 5, b"x"), (IMAGE_SIZE - 10, b"0123456789")]:
            file.seek(offset)
            file.write(data)
    return path


@contextlib.contextmanager
def start_command(cluster, *arguments, **options):
    command = [cluster.executable, "--config", cluster.get_config_path(), *map(str, arguments)]
    with subprocess.Popen(command, **options) as process:
        try:
            yield process
        finally:
            process.kill()


def list_volumes(cluster):
    return {volume["name"]: volume
            for volume in json.loads(cluster.run("volume", "list", "--json").stdout)}


def assert_fails(cluster, message, *arguments):
    result = cluster.run(*arguments, check=False)
    assert result.returncode == 1 and message in result.stderr, result.stderr


def wait_for_statistic(cluster, name, is_expected):
    cluster.wait_until(
        lambda: all(is_expected(cluster.get_statistic(node, name)) for node in NODES),
        f"every store has the expected {name}")


@pytest.mark.sanitize
def test_round_trip_preserves_content_and_holes(cluster, directory, image):
    expected = image.read_bytes() + PADDING
    assert "20 MiB of data" in cluster.run("volume", "import", "db", image, "--iops", 9000).stdout
    assert list_volumes(cluster)["db"]["settings"]["iops"] == 9000
    uri = cluster.run("volume", "uri", "db").stdout.strip()
    run_command("qemu-img", "compare", "-f", "raw", "-F", "raw", image, uri)
    cluster.run("volume", "verify", "db")

    output = directory / "output.raw"
    cluster.run("volume", "export", "db", output)
    assert output.read_bytes() == expected
    assert output.stat().st_blocks * 512 == 20 * MIB + 3 * BLOCK_SIZE

    output.write_text("precious")
    assert_fails(cluster, "--overwrite", "volume", "export", "db", output)
    assert output.read_text() == "precious"
    cluster.run("volume", "export", "db", output, "--overwrite")
    assert output.read_bytes() == expected
    assert_fails(cluster, "already exists", "volume", "import", "db", image)
    with connect(uri):
        assert_fails(cluster, "attached by gateway0", "volume", "export", "db", directory / "busy")
    assert not list(directory.glob("busy*"))


@pytest.mark.sanitize
def test_pipe_must_have_the_stated_size(cluster, image):
    data = image.read_bytes()
    for size, expected_error in [(IMAGE_SIZE + 1, b"ended after"), (IMAGE_SIZE - 1, b"more than"),
                                 (IMAGE_SIZE, b"")]:
        assert not list_volumes(cluster)
        with start_command(cluster, "volume", "import", "db", "-", "--size", size,
                           stdin=subprocess.PIPE, stderr=subprocess.PIPE) as process:
            error = process.communicate(data, TIMEOUT_SECONDS)[1]
        assert expected_error in error and process.returncode == bool(expected_error), error
    with start_command(cluster, "volume", "export", "db", "-", stdout=subprocess.PIPE) as process:
        assert process.communicate(timeout=TIMEOUT_SECONDS)[0] == data + PADDING
    assert process.returncode == 0


@pytest.mark.root
def test_block_device_round_trip(cluster, directory, image):
    backing_file = directory / "device.raw"
    backing_file.write_bytes(b"\xff" * (IMAGE_SIZE + len(PADDING)))
    result = run_command("losetup", "--find", "--show", backing_file, check=False)
    if result.returncode != 0:
        pytest.skip(f"needs a loop device: {result.stderr}")
    device = result.stdout.strip()
    try:
        cluster.run("volume", "import", "db", image)
        assert_fails(cluster, "--overwrite", "volume", "export", "db", device)
        cluster.run("volume", "export", "db", device, "--overwrite")
        cluster.run("volume", "import", "copy", device)
        cluster.run("volume", "resize", "db", "--size", "1G")
        assert_fails(cluster, "the volume has", "volume", "export", "db", device, "--overwrite")
    finally:
        run_command("losetup", "--detach", device)
    cluster.run("volume", "export", "copy", directory / "copy.raw")
    assert (directory / "copy.raw").read_bytes() == image.read_bytes() + PADDING


@pytest.mark.parametrize("number", [signal.SIGINT, signal.SIGKILL], ids=lambda number: number.name)
def test_interrupted_import_leaves_no_usable_volume(cluster, image, number):
    cluster.run("volume", "create", "other", "--size", "1M")
    uri = cluster.run("volume", "uri", "other").stdout.strip().replace("/other", "/db")
    with start_command(cluster, "volume", "import", "db", "-", "--size", "1G",
                       stdin=subprocess.PIPE) as process:
        process.stdin.write(b"x" * (4 * MIB))
        process.stdin.flush()
        process.send_signal(number)
        assert process.wait(TIMEOUT_SECONDS) != 0
    if number == signal.SIGKILL:
        assert "import incomplete" in cluster.run("volume", "list").stdout
        assert_fails(cluster, "import was interrupted", "volume", "export", "db", "/dev/null")
    else:
        assert "db" not in list_volumes(cluster)
    with pytest.raises(nbd.Error):
        nbd.NBD().connect_uri(uri)
    cluster.run("volume", "import", "db", image)
    run_command("qemu-img", "compare", "-f", "raw", "-F", "raw", image, uri)


def test_interrupted_export_leaves_no_file(cluster, directory, image):
    cluster.run("volume", "import", "db", image)
    cluster.pause("node0", "node1")
    with start_command(cluster, "volume", "export", "db", directory / "output") as process:
        cluster.wait_until(lambda: list(directory.glob("output.partial-*")), "the export starts")
        process.terminate()
        assert process.wait(TIMEOUT_SECONDS) == 1
    cluster.resume("node0", "node1")
    assert not list(directory.glob("output*"))


def test_export_has_the_size_of_a_volume_that_grew_while_it_waited(cluster, directory):
    cluster.run("volume", "create", "db", "--size", MIB)
    fifo = directory / "fifo"
    os.mkfifo(fifo)
    with start_command(cluster, "volume", "export", "db", fifo) as exporter:
        cluster.wait_until(lambda: is_opening_fifo(exporter.pid), "the export opens the FIFO")
        cluster.run("volume", "resize", "db", "--size", 2 * MIB)
        with connect(cluster.run("volume", "uri", "db").stdout.strip()) as handle:
            handle.pwrite(b"x" * MIB, MIB)
        is_complete = fifo.read_bytes() == bytes(MIB) + b"x" * MIB
        assert exporter.wait(TIMEOUT_SECONDS) == 0
    assert is_complete


def is_opening_fifo(pid):
    return Path(f"/proc/{pid}/wchan").read_text() in ("wait_for_partner", "fifo_open")


@pytest.mark.threads
def test_transfers_keep_their_volumes_while_their_pipes_stall(cluster, directory):
    content = random.Random(1).randbytes(32 * MIB)
    (directory / "image").write_bytes(content)
    cluster.run("volume", "import", "data", directory / "image")
    cluster.run("volume", "create", "empty", "--size", len(content))
    with (start_command(cluster, "volume", "import", "new", "-", "--size", len(content),
                        stdin=subprocess.PIPE) as importer,
          start_command(cluster, "volume", "export", "data", "-", stdout=subprocess.PIPE) as data,
          start_command(cluster, "volume", "export", "empty", "-",
                        stdout=subprocess.PIPE) as empty):
        importer.stdin.write(content[:4 * MIB])
        importer.stdin.flush()
        assert data.stdout.peek(1) and empty.stdout.peek(1)
        time.sleep(9)  # A store closes a connection after at most 6 s of silence.
        for name in ("new", "data", "empty"):
            assert_fails(cluster, "walbd volume", "volume", "delete", name, "--yes")
        importer.communicate(content[4 * MIB:], timeout=TIMEOUT_SECONDS)
        are_complete = data.stdout.read() == content and empty.stdout.read() == bytes(len(content))
        assert [process.wait(TIMEOUT_SECONDS) for process in (importer, data, empty)] == [0] * 3
    cluster.run("volume", "export", "new", directory / "output")
    are_complete = are_complete and (directory / "output").read_bytes() == content
    assert are_complete


def test_export_follows_symbolic_links(cluster, directory):
    cluster.run("volume", "create", "db", "--size", MIB)
    link, target = directory / "link", directory / "backups" / "db.raw"
    target.parent.mkdir()
    link.symlink_to("backups/db.raw")
    cluster.run("volume", "export", "db", link)
    assert link.is_symlink() and target.stat().st_size == MIB

    link.unlink()
    link.symlink_to("/proc/self/fd/1")
    with tempfile.TemporaryFile(dir=directory) as output:
        with start_command(cluster, "volume", "export", "db", link, "--overwrite",
                           stdout=output) as exporter:
            assert exporter.wait(TIMEOUT_SECONDS) == 0
        assert link.is_symlink() and os.fstat(output.fileno()).st_size == MIB

    link.unlink()
    link.symlink_to(link.name)
    assert_fails(cluster, "symbolic links", "volume", "export", "db", link)


def test_progress_bar_appears_only_on_a_terminal(cluster, image):
    assert "Importing" not in cluster.run("volume", "import", "first", image).stderr
    controller, terminal = pty.openpty()
    with start_command(cluster, "volume", "import", "second", image, stderr=terminal) as process:
        assert process.wait(TIMEOUT_SECONDS) == 0
    assert b"Importing [" in os.read(controller, 4096)
    os.close(terminal)
    os.close(controller)


def test_bad_image_creates_nothing(cluster, directory):
    (directory / "empty").touch()
    for path, message in [("missing", "No such file"), ("empty", "is empty"), (".", "directory"),
                          ("/dev/zero", "--size")]:
        assert_fails(cluster, message, "volume", "import", "db", directory / path)
    assert not list_volumes(cluster)


def test_discard_and_delete_return_space(cluster, volume):
    with connect(volume.get_uri()) as handle:
        for offset in range(0, 64 * MIB, MIB):
            handle.pwrite(b"x" * MIB, offset)
        wait_for_statistic(cluster, "allocated_bytes", lambda size: size >= 64 * MIB)
        handle.trim(48 * MIB, 16 * MIB)
        wait_for_statistic(cluster, "allocated_bytes", lambda size: 16 * MIB <= size < 20 * MIB)
        assert_fails(cluster, "attached by gateway0", "volume", "delete", volume.name, "--yes")
        assert handle.pread(2, 16 * MIB - 1) == b"x\0"
    cluster.wait_until(lambda: volume.get_info()["owner"] is None, "the volume is detached")
    cluster.run("volume", "delete", volume.name, "--yes")
    for name in ("allocated_bytes", "reserved_bytes"):
        wait_for_statistic(cluster, name, lambda size: size == 0)
