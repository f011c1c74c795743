"""Runs nbd_history, the recording NBD client and history checker."""

import json
import os
import shutil
import struct
import subprocess
import time
from pathlib import Path
from typing import Any, Callable, Iterable, Iterator, NamedTuple

from .processes import run_command, start_child, stop_child, wait_until

# How long a test watches a client that must not get a reply.
BLOCKED_SECONDS = 3.0

# The layout and the enumerators of Event in history/history.h.
_EVENT_STRUCT = struct.Struct("qqQIBB?B")
ACKNOWLEDGED, ABANDONED, FAILED = range(3)


class Event(NamedTuple):
    start_ns: int
    end_ns: int
    value: int
    block: int
    first_sector: int
    sector_count: int
    is_write: bool
    outcome: int = ACKNOWLEDGED


class Load:
    """A running client. `check_servers` runs during each wait, and raises to end it early."""

    def __init__(self, command: list[object], progress_path: Path,
                 check_servers: Callable[[], None]) -> None:
        self._progress_path = progress_path
        self._check_servers = check_servers
        with progress_path.open("wb") as progress_file:
            self._child = start_child(command, stdout=progress_file)

    def get_counter(self, name: str) -> int:
        """Returns a field of the client's last progress line, which is at most 50 ms old."""
        with self._progress_path.open("rb") as progress_file:
            progress_file.seek(max(progress_file.seek(0, os.SEEK_END) - 512, 0))
            complete_lines = progress_file.read().split(b"\n")[:-1]
        return json.loads(complete_lines[-1])[name] if complete_lines else 0

    def wait_for_increase(self, name: str, increase: int) -> None:
        """Waits until the counter `name` is `increase` above its value at the time of the call."""
        target = self._get_fresh_counter(name) + increase

        def has_reached_target() -> bool:
            self._check_servers()
            assert self._child.poll() is None, "the load client exited"
            return self.get_counter(name) >= target

        wait_until(has_reached_target, f"the client's {name} has grown by {increase}", 0.02)

    def wait_for_writes(self, byte_count: int) -> None:
        self.wait_for_increase("written_bytes", byte_count)

    def wait_for_outstanding_requests(self) -> None:
        now_ns = time.monotonic_ns()
        wait_until(lambda: self.get_counter("oldest_request_start_ns") > now_ns,
                   "the client's outstanding requests have ended")

    def wait_until_blocked(self) -> None:
        def is_blocked() -> bool:
            write_count = self.get_counter("write_count")
            time.sleep(BLOCKED_SECONDS)
            return self.get_counter("write_count") == write_count

        wait_until(is_blocked, "no write is acknowledged")

    def assert_blocked(self) -> None:
        """Fails if writes are still acknowledged after those in flight have had time to finish."""
        time.sleep(BLOCKED_SECONDS / 2)
        write_count = self.get_counter("write_count")
        time.sleep(BLOCKED_SECONDS / 2)
        assert self.get_counter("write_count") == write_count, "writes were acknowledged"

    def stop(self) -> None:
        """Closes the connections at once, with requests in flight."""
        assert stop_child(self._child) == 0, "the load client failed"

    def _get_fresh_counter(self, name: str) -> int:
        size = self._progress_path.stat().st_size
        wait_until(lambda: self._progress_path.stat().st_size > size
                   or self._child.poll() is not None, "the client prints its counters", 0.005)
        return self.get_counter(name)


class History:
    """Everything that clients did to one volume, which must start as zeros."""

    def __init__(self, executable: Path, directory: Path,
                 check_servers: Callable[[], None] = lambda: None) -> None:
        directory.mkdir()
        self._executable = executable
        self._directory = directory
        self._check_servers = check_servers
        self._paths: list[Path] = []
        self._loads: list[Load] = []

    def start_load(self, uris: list[str], **options: object) -> Load:
        """`options` are those of `nbd_history record`, with underscores for hyphens."""
        command = self._make_record_command(uris, options)
        load = Load(command, self._paths[-1].with_suffix(".progress"), self._check_servers)
        self._loads.append(load)
        return load

    def stop_loads(self) -> None:
        while self._loads:
            self._loads.pop().stop()

    def scan(self, uri: str, timeout_seconds: float) -> subprocess.CompletedProcess[str]:
        """Reads the whole volume into the history. The exit code is 0 if that finished in time."""
        command = self._make_record_command([uri], {"duration": timeout_seconds})
        return run_command(*command, "--scan", check=False)

    def check(self) -> dict[str, Any]:
        """Stops the clients, fails if the history breaks a promise, and returns its summary."""
        self.stop_loads()
        return json.loads(run_command(self._executable, "check", *self._paths).stdout)

    def read_events(self) -> Iterator[Event]:
        """Stops the clients, whose files are incomplete until then."""
        self.stop_loads()
        for path in self._paths:
            yield from map(Event._make, _EVENT_STRUCT.iter_unpack(path.read_bytes()))

    def add_events(self, events: Iterable[Event]) -> None:
        self._add_path().write_bytes(b"".join(_EVENT_STRUCT.pack(*event) for event in events))

    def delete_files(self) -> None:
        self.stop_loads()
        shutil.rmtree(self._directory)

    def _add_path(self) -> Path:
        self._paths.append(self._directory / f"{len(self._paths)}.history")
        return self._paths[-1]

    def _make_record_command(self, uris: list[str], options: dict[str, object]) -> list[object]:
        return [self._executable, "record", "--history", self._add_path(), "--uri", *uris,
                *(f"--{name.replace('_', '-')}={value}" for name, value in options.items())]
