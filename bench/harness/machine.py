"""The machine that a benchmark runs on: its description, and the directories of a run."""

import os
import platform
import shutil
import tempfile
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from .model import BenchmarkError, Json
from .processes import run_cleanup, run_command

BUILD_DIRECTORY = Path(__file__).resolve().parents[2] / "build"


def describe_machine(parent_directories: dict[str, Path]) -> Json:
    file_systems = {
        medium: run_command(["df", "--output=fstype", directory]).split()[-1]
        for medium, directory in parent_directories.items()}
    for medium, file_system in file_systems.items():
        if (medium == "tmpfs") != (file_system == "tmpfs"):
            raise BenchmarkError(
                f"--{medium}-directory {parent_directories[medium]} is on {file_system}")
    cpu = Path("/proc/cpuinfo").read_text().partition("model name")[2].partition("\n")[0]
    return {"cpu": cpu.strip("\t :"), "core_count": len(os.sched_getaffinity(0)),
            "kernel": platform.release(), "load_average": os.getloadavg()[0],
            "file_systems": {**file_systems, "loop": "loop device over tmpfs"}}


@contextmanager
def create_scratch_directory(parent_directory: Path) -> Iterator[Path]:
    directory = Path(tempfile.mkdtemp(prefix="walbd-bench-", dir=parent_directory.resolve()))
    try:
        yield directory
    finally:
        run_cleanup(lambda: shutil.rmtree(directory, ignore_errors=True))


@contextmanager
def attach_loop_device(backing_path: Path, size_bytes: int) -> Iterator[Path]:
    """Creates the sparse file `backing_path`, and yields its block device. It needs root."""
    with backing_path.open("wb") as backing_file:
        backing_file.truncate(size_bytes)
    device = run_command(["losetup", "--find", "--show", backing_path]).strip()
    try:
        yield Path(device)
    finally:
        run_cleanup(lambda: run_command(["losetup", "--detach", device]))


def save_logs(scratch_directory: Path, log_directory: Path) -> None:
    log_directory.mkdir(parents=True, exist_ok=True)
    for path in (*scratch_directory.glob("cluster/*/log"), *scratch_directory.glob("ceph/*.out")):
        shutil.copy(path, log_directory / f"{path.parent.name}.{path.name}")
