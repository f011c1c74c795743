"""Loop devices and overlays on top of a mapped device. They outlive the driver's process.

The kernel gives the index of a disconnected /dev/nbdN to the next volume once nothing has it open,
and a published device node would then lead to that volume. So a published raw volume has a *guard*:
a read-only loop device, which keeps it open. The guard is also what a read-only publication gets.
"""

import os
import tempfile
from pathlib import Path

from .file_systems import run_program

SYSFS_DIRECTORY = Path("/sys/block")
OVERLAY_PREFIX = "walbd-overlay-"
OVERLAY_SIZE = 64 << 30  # Of a sparse file, which gets only the blocks that a journal changes.


def read_attribute(path: Path) -> str:
    try:
        return path.read_text().strip()
    except OSError:  # The device was removed.
        return ""


def list_guards(device: str) -> list[str]:
    # The path has lost its directory if the container that opened it has ended.
    return [f"/dev/{loop.name}" for loop in sorted(SYSFS_DIRECTORY.glob("loop*"))
            if Path(read_attribute(loop / "loop/backing_file")).name == Path(device).name
            and read_attribute(loop / "ro") == "1"
            and read_attribute(loop / "loop/autoclear") == "0"]


def ensure_guard(device: str, sector_size: int) -> str:
    """Returns the guard's path. The caller has `device` open."""
    if guards := list_guards(device):
        return guards[0]
    return run_program("losetup", "--find", "--show", "--read-only", "--direct-io=on",
                       f"--sector-size={sector_size}", device).strip()


def grow_guards(device: str) -> None:
    for guard in list_guards(device):
        run_program("losetup", "--set-capacity", guard)


def get_overlay_path(device: str) -> str:
    return f"/dev/mapper/{OVERLAY_PREFIX}{Path(device).name}"


def _run_dmsetup(command: str, device: str, *arguments: str) -> None:
    # udev cannot confirm a change to a container.
    run_program("env", "DM_DISABLE_UDEV=1", "dmsetup", command,
                Path(get_overlay_path(device)).name, *arguments)


def create_overlay(device: str, scratch_directory: Path) -> str:
    """Returns a writable view of `device`, whose changes are discarded with it."""
    remove_overlay(device)
    sector_count = read_attribute(SYSFS_DIRECTORY / Path(device).name / "size")
    with tempfile.NamedTemporaryFile(dir=scratch_directory) as file:
        os.truncate(file.fileno(), OVERLAY_SIZE)
        loop = run_program("losetup", "--find", "--show", file.name).strip()
    try:
        _run_dmsetup("create", device, "--table", f"0 {sector_count} snapshot {device} {loop} N 8")
    finally:
        run_program("losetup", "--detach", loop)  # It takes effect when the overlay is removed.
    return get_overlay_path(device)


def remove_overlay(device: str) -> None:
    names = map(read_attribute, SYSFS_DIRECTORY.glob("dm-*/dm/name"))
    if Path(get_overlay_path(device)).name in names:
        _run_dmsetup("remove", device, "--retry")


def remove_stacked_devices(device: str) -> None:
    remove_overlay(device)
    for guard in list_guards(device):
        run_program("losetup", "--detach", guard)
