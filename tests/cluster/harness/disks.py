"""Store files and the file systems beneath them."""

import contextlib
import errno
import os
import random
import signal
from pathlib import Path
from typing import Iterator

from .cluster import BLOCK_SIZE
from .processes import run_command, start_child, stop_child, wait_until

# kSectorSignature of history/sector_pattern.h.
CLIENT_DATA_SIGNATURE = b"NBDHISTO"


def copy_store(source: Path, destination: Path) -> None:
    run_command("cp", "--sparse=always", source, destination)


def read_nonzero_blocks(path: Path) -> Iterator[tuple[int, bytes]]:
    """Yields the offset and content of each block of a sparse file that is not all zeros."""
    with path.open("rb", buffering=0) as file:
        end = 0
        while True:
            try:
                start = file.seek(end, os.SEEK_DATA)
            except OSError as error:
                if error.errno == errno.ENXIO:
                    return
                raise
            end = file.seek(start, os.SEEK_HOLE)
            for offset in range(start, end, BLOCK_SIZE):
                block = os.pread(file.fileno(), BLOCK_SIZE, offset)
                if block != bytes(BLOCK_SIZE):
                    yield offset, block


def is_blank(block: bytes) -> bool:
    """Returns whether `block` has only zeros and the stamps that end the journal's sectors."""
    return all(block.startswith(bytes(504), start) for start in range(0, BLOCK_SIZE, 512))


def find_blocks(path: Path, *, with_client_data: bool) -> list[int]:
    """Returns the offsets of the blocks that hold the load client's data, or anything else."""
    return [offset for offset, block in read_nonzero_blocks(path)
            if (CLIENT_DATA_SIGNATURE in block) == with_client_data and not is_blank(block)]


def flip_bits(path: Path, block_offsets: list[int]) -> None:
    """Flips one bit in each of the blocks, in a byte that is not zero."""
    assert block_offsets, f"no block of {path} was selected"
    with path.open("r+b", buffering=0) as file:
        for offset in block_offsets:
            block = bytearray(os.pread(file.fileno(), BLOCK_SIZE, offset))
            start = random.randrange(len(block.rstrip(b"\0")))
            index = next(index for index in range(start, BLOCK_SIZE) if block[index])
            block[index] ^= 1 << random.randrange(8)
            os.pwrite(file.fileno(), block, offset)
        os.fsync(file.fileno())


@contextlib.contextmanager
def mount_tmpfs(mount_point: Path, size: int) -> Iterator[Path]:
    mount_point.mkdir()
    run_command("mount", "-t", "tmpfs", "-o", f"size={size}", "tmpfs", mount_point)
    try:
        yield mount_point
    finally:
        run_command("umount", "--lazy", mount_point)


def fill_file_system(path: Path) -> None:
    """Writes the file `path` until no block of its file system is free."""
    result = run_command("dd", "if=/dev/zero", f"of={path}", "bs=1M", "count=4096", check=False)
    assert os.statvfs(path).f_bavail < 256 or "No space" in result.stderr, result.stderr


@contextlib.contextmanager
def attach_loop_device(backing_path: Path, size: int) -> Iterator[Path]:
    run_command("truncate", "--size", size, backing_path)
    device = run_command("losetup", "--find", "--show", backing_path).stdout.strip()
    try:
        yield Path(device)
    finally:
        run_command("losetup", "--detach", device)


class PowerCutFileSystem:
    """A mount of power_cut_fs. power_cut_fs/main.cc describes the commands."""

    def __init__(self, executable: Path, directory: Path) -> None:
        self.mount_point = directory / "mount"
        self.backing_directory = directory / "backing"
        self.mount_point.mkdir(parents=True)
        self.backing_directory.mkdir()
        self._child = start_child([executable, self.backing_directory, self.mount_point])
        wait_until(lambda: self.mount_point.is_mount() or self._child.poll() is not None,
                   f"{self.mount_point} is mounted")
        assert self._child.poll() is None, "power_cut_fs exited"

    def send_command(self, *words: object) -> None:
        os.setxattr(self.mount_point, "user.command", " ".join(map(str, words)).encode())

    @contextlib.contextmanager
    def pause(self) -> Iterator[None]:
        """No operation completes meanwhile, as on a hung disk."""
        self._child.send_signal(signal.SIGSTOP)
        try:
            yield
        finally:
            self._child.send_signal(signal.SIGCONT)

    def close(self) -> None:
        stop_child(self._child)
