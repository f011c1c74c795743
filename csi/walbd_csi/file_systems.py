"""Formats, mounts and grows file systems. Each function may be repeated."""

import re
import subprocess
from collections.abc import Sequence
from pathlib import Path
from typing import NamedTuple

from grpc import StatusCode

from .common import CsiError

BLKID_NOT_FOUND = 2
SIGNATURE_AREA_SIZE = 4 << 20


class Mount(NamedTuple):
    path: Path
    file_system_type: str
    source: str
    is_read_only: bool


def run_program(*arguments: object, allowed_status: int = 0) -> str:
    result = subprocess.run([str(argument) for argument in arguments], capture_output=True,
                            text=True, stdin=subprocess.DEVNULL)
    if result.returncode not in (0, allowed_status):
        raise CsiError(StatusCode.INTERNAL,
                       f"{arguments[0]} exited with {result.returncode}: {result.stderr.strip()}")
    return result.stdout


def list_mounts() -> list[Mount]:
    """Oldest first."""
    mounts = []
    for line in Path("/proc/self/mounts").read_text(errors="replace").splitlines():
        source, target, file_system_type, options = line.split(" ")[:4]
        target = re.sub(r"\\([0-7]{3})", lambda match: chr(int(match[1], 8)), target)
        mounts.append(Mount(Path(target), file_system_type, source, options.startswith("ro")))
    return mounts


def find_mount(path: Path) -> Mount | None:
    """Does not touch the mounted file system, which may hang or fail."""
    path = path.parent.resolve() / path.name
    return next((mount for mount in reversed(list_mounts()) if mount.path == path), None)


def is_bind_mounted(device: str, ignores_read_only: bool = False) -> bool:
    """Returns whether the node of `device` is the source of a bind mount."""
    lines = Path("/proc/self/mountinfo").read_text(errors="replace").splitlines()
    return any(root == f"/{Path(device).name}"
               and not (ignores_read_only and options.startswith("ro"))
               for root, _, options in (line.split(" ")[3:6] for line in lines))


def format_if_blank(device: str, file_system_type: str) -> None:
    if run_program("blkid", "--probe", device, allowed_status=BLKID_NOT_FOUND):
        return
    # blkid also finds nothing on a device that it cannot read.
    with open(device, "rb") as file:
        file.read(SIGNATURE_AREA_SIZE)
    run_program(f"mkfs.{file_system_type}", "-q", device)


def mount_device(device: str, path: Path, file_system_type: str, options: Sequence[str]) -> None:
    if file_system_type == "xfs":
        options = [*options, "nouuid"]  # A clone has its parent's UUID.
    path.mkdir(parents=True, exist_ok=True)
    run_program("mount", "-t", file_system_type, "-o", ",".join(["defaults", *options]), device,
                path)


def grow_file_system(device: str) -> None:
    """Does nothing unless `device` has a writable mount."""
    mount = next((mount for mount in list_mounts()
                  if mount.source == device and not mount.is_read_only), None)
    if mount and mount.file_system_type == "xfs":
        run_program("xfs_growfs", mount.path)
    elif mount:
        run_program("resize2fs", device)


def unmount(path: Path) -> None:
    while find_mount(path):
        run_program("umount", path)
