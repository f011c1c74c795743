"""A local cluster that an earlier release created, and whose processes run either release."""

import contextlib
import dataclasses
import json
import struct
import subprocess
import time
from pathlib import Path
from typing import Iterator

from .cluster import Cluster, Json
from .etcd import read_persistent_keys


@dataclasses.dataclass(frozen=True)
class Release:
    name: str  # As `status` shows it.
    executable: Path  # scripts/build-releases.sh builds it.
    format_version: int


RELEASE_0_3 = Release("0.3.0-dev", Path(__file__).parents[3] / "build-0.3" / "walbd", 3)
RELEASE_0_4 = Release("0.4.0", Path(__file__).parents[3] / "build-0.4" / "walbd", 4)
FORMAT_VERSION = 5
# A controller makes the switch after 10 s in which nothing has held it back.
SWITCH_SECONDS = 13.0

_SUPERBLOCK_OFFSETS = (0, 512 << 10)


class Upgrade:
    """Commands of `cluster` itself use the new executable."""

    def __init__(self, cluster: Cluster, old_release: Release = RELEASE_0_3) -> None:
        self.cluster = cluster
        self.old_release = old_release
        self.new_release = cluster.run("--version").stdout.split()[1]

    @contextlib.contextmanager
    def use_old_release(self) -> Iterator[None]:
        new_executable = self.cluster.executable
        self.cluster.executable = self.old_release.executable
        try:
            yield
        finally:
            self.cluster.executable = new_executable

    def run_old(self, *arguments: object, check: bool = True) -> subprocess.CompletedProcess[str]:
        with self.use_old_release():
            return self.cluster.run(*arguments, check=check)

    def start_old(self, *names: str) -> None:
        with self.use_old_release():
            self.cluster.start(*names)

    def restart_new(self, *names: str) -> None:
        for name in names:
            self.cluster.stop(name)
            self.cluster.start(name)

    def list_servers(self) -> list[str]:
        return [name for name in self.cluster.list_processes() if not name.startswith("etcd")]

    def list_nodes(self) -> list[str]:
        return [name for name in self.list_servers() if name.startswith("node")]

    def get_format(self) -> Json:
        return self.cluster.get_status()["format"]

    def get_releases(self) -> dict[str, str]:
        """Returns the release of each process that is up."""
        return {process["name"]: process["release"] for process in self.get_format()["processes"]
                if process["state"] == "up"}

    def read_store_versions(self, node: str) -> set[int]:
        """Returns the versions of the two superblocks."""
        versions = set()
        with self.cluster.get_store_path(node).open("rb") as store:
            for offset in _SUPERBLOCK_OFFSETS:
                store.seek(offset + 4)
                versions.add(struct.unpack("<I", store.read(4))[0])
        return versions

    def assert_old_version(self) -> None:
        version = self.old_release.format_version
        assert self.get_format()["version"] == version
        for key, value in read_persistent_keys(self.cluster).items():
            if value.startswith("{"):
                assert 1 <= json.loads(value)["version"] <= version, (key, value)
        for node in self.list_nodes():
            assert self.read_store_versions(node) == {version}, node

    def wait_for_blockers(self, *expected_texts: str) -> None:
        """Waits until the blockers in the status start with exactly `expected_texts`."""
        def has_expected_blockers() -> bool:
            blockers = self.get_format()["blockers"]
            return [blocker.split(" (")[0] for blocker in blockers] == list(expected_texts)

        self.cluster.wait_until(has_expected_blockers, f"the blockers are {expected_texts}")

    def assert_held_back(self, *expected_texts: str) -> None:
        self.wait_for_blockers(*expected_texts)
        time.sleep(SWITCH_SECONDS)
        self.assert_old_version()
        text = self.cluster.run("status").stdout
        assert all(expected_text in text for expected_text in expected_texts), text

    def wait_for_switch(self, nodes: list[str]) -> None:
        self.cluster.wait_until(lambda: self.get_format()["version"] == FORMAT_VERSION,
                                "the switch")
        self.cluster.wait_until(lambda: all(self.read_store_versions(node) == {FORMAT_VERSION}
                                            for node in nodes), "the stores have switched")


def measure_longest_stall(progress_path: Path) -> float:
    """Returns the longest time, in seconds, in which a load completed no request."""
    times_by_count: dict[int, int] = {}
    for line in progress_path.read_text().splitlines():
        progress = json.loads(line)
        times_by_count.setdefault(progress["read_count"] + progress["write_count"],
                                  progress["oldest_request_start_ns"])
    times = list(times_by_count.values())
    return max(later - earlier for earlier, later in zip(times, times[1:])) / 1e9
