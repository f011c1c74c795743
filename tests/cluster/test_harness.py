"""Shows on real servers and files that the suite's own tools inject and detect faults."""

import errno
import os
import signal
import subprocess

import pytest

from harness.cluster import BLOCK_SIZE, MIB
from harness.disks import find_blocks, flip_bits
from harness.processes import start_child, stop_child, wait_until
from harness.recording import History

IMAGE_SIZE = 16 * MIB


class ReferenceServer:
    """nbdkit, which with one thread and one connection is a correct, serial block device."""

    def __init__(self, directory):
        self.image_path = directory / "image"
        self.image_path.write_bytes(bytes(IMAGE_SIZE))
        self.socket_path = directory / "nbd.sock"
        self.uri = f"nbd+unix:///?socket={self.socket_path}"

    def start(self, *arguments):
        self.socket_path.unlink(missing_ok=True)
        self.child = start_child(["nbdkit", "--foreground", "--log=null", "--threads=1", "--unix",
                                  self.socket_path, *arguments[:1], "file", self.image_path,
                                  *arguments[1:]])
        wait_until(self.socket_path.exists, "nbdkit listens")

    def kill(self):
        self.child.kill()
        self.child.wait()


@pytest.fixture
def server(directory):
    server = ReferenceServer(directory)
    yield server
    server.kill()


@pytest.fixture
def history(executable, directory):
    history = History(executable.with_name("nbd_history"), directory / "history")
    yield history
    history.stop_loads()


@pytest.mark.sanitize
def test_checker_accepts_correct_server_that_restarts(server, history):
    server.start()
    load = history.start_load([server.uri], connections=1, all_commands=True)
    for _ in range(3):
        load.wait_for_writes(8 * MIB)
        server.kill()
        server.start()
    load.wait_for_writes(8 * MIB)
    summary = history.check()
    assert load.get_counter("session_count") >= 4
    assert summary["abandoned_write_event_count"] > 0


def test_checker_rejects_server_that_loses_its_cache(server, history):
    server.start("--filter=cache", "cache=unsafe")
    load = history.start_load([server.uri], connections=1)
    load.wait_for_writes(MIB)
    server.kill()
    server.start()
    load.wait_for_writes(MIB)
    with pytest.raises(AssertionError, match="stale read"):
        history.check()


def test_checker_rejects_one_flipped_bit(server, history):
    server.start()
    history.start_load([server.uri], connections=1).wait_for_writes(MIB)
    history.stop_loads()
    flip_bits(server.image_path, find_blocks(server.image_path, with_client_data=True)[-1:])
    assert history.scan(server.uri, 60).returncode == 0
    with pytest.raises(AssertionError, match="unwritten data"):
        history.check()


def test_checker_rejects_data_reported_as_hole(server, history):
    server.start("--filter=extentlist", "extentlist=/dev/null")
    history.start_load([server.uri], connections=1, all_commands=True).wait_for_writes(16 * MIB)
    with pytest.raises(AssertionError, match="stale read"):
        history.check()


def test_checker_rejects_error_replies(server, history):
    server.start("--filter=error", "error-pwrite=ENOSPC", "error-pwrite-rate=5%")
    history.start_load([server.uri], connections=1).wait_for_writes(4 * MIB)
    with pytest.raises(AssertionError, match="error reply"):
        history.check()


@pytest.fixture
def disk(mount_power_cut_fs):
    disk = mount_power_cut_fs("disk")
    (disk.mount_point / "file").touch()
    return disk


@pytest.fixture
def descriptor(disk):
    with (disk.mount_point / "file").open("r+b", buffering=0) as file:
        os.pwrite(file.fileno(), b"a" * 16 * BLOCK_SIZE, 0)
        os.fsync(file.fileno())
        yield file.fileno()


@pytest.mark.root
def test_power_cut_keeps_only_synced_writes(disk, descriptor):
    os.pwrite(descriptor, b"b" * BLOCK_SIZE, 0)
    os.pwritev(descriptor, [b"c" * BLOCK_SIZE], BLOCK_SIZE, os.RWF_DSYNC)
    assert os.pread(descriptor, 1, 0) == b"b"
    disk.send_command("cut", "now", "discard")
    content = (disk.mount_point / "file").read_bytes()
    assert content[:2 * BLOCK_SIZE] == b"a" * BLOCK_SIZE + b"c" * BLOCK_SIZE
    with pytest.raises(OSError, match=os.strerror(errno.EIO)):
        os.pwrite(descriptor, b"d" * BLOCK_SIZE, 0)


@pytest.mark.root
def test_power_cut_in_sync_tears_writes_and_kills_process(disk, descriptor):
    child = start_child(["sleep", "600"])
    for byte in (b"b", b"c"):
        os.pwrite(descriptor, byte * 16 * BLOCK_SIZE, 0)
    disk.send_command("cut", "sync", "tear", child.pid)
    with pytest.raises(subprocess.TimeoutExpired):
        child.wait(0.1)
    with pytest.raises(OSError):
        os.fsync(descriptor)
    assert stop_child(child) == -signal.SIGKILL
    assert set((disk.mount_point / "file").read_bytes()) == set(b"abc")


@pytest.mark.root
def test_failed_sync_drops_data_and_next_sync_succeeds(disk, descriptor):
    os.pwrite(descriptor, b"b" * BLOCK_SIZE, 0)
    disk.send_command("fail", "sync")
    with pytest.raises(OSError):
        os.fsync(descriptor)
    os.fsync(descriptor)
    assert os.pread(descriptor, 1, 0) == b"a"
