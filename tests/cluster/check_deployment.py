#!/usr/bin/python3
"""Checks the promises of a running cluster, which may span machines, from one client machine.

It creates volumes and records NBD clients on them while the caller injects faults. Then it reads
every block, checks each history, waits for three current replicas and compares them. It prints one
line of JSON per volume, and exits 0 only if every check passed.
"""

import argparse
import json
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from harness.processes import TIMEOUT_SECONDS, run_command, wait_until
from harness.recording import History, Load

SAMPLE_INTERVAL_SECONDS = 0.05

# The volumes take these in turn. Each has the `nbd_history record` options of its clients.
LOAD_PROFILES: dict[str, list[dict[str, object]]] = {
    "steady": [{}],
    "writes": [{"read_percent": 0, "whole_blocks": True}],
    "moving": [{"reconnect_interval": 4, "timeout": 3}],
    "competing": [{"reconnect_interval": 2, "timeout": 8}, {"reconnect_interval": 3, "timeout": 1}],
}


class CheckedVolume:
    def __init__(self, options: argparse.Namespace, index: int) -> None:
        self._options = options
        self._name = f"{options.name_prefix}-{index}"
        self._profile = list(LOAD_PROFILES)[index % len(LOAD_PROFILES)]
        self._uris = [template.replace("{volume}", self._name) for template in options.uri]
        self._run_volume_command("create", "--size", options.size)
        self._initial_replicas = self._get_info()["replicas"]
        self._history = History(options.walbd.with_name("nbd_history"),
                                options.directory / self._name)
        self._stalls: list[tuple[float, float]] = []

    def run(self) -> dict[str, Any]:
        result: dict[str, Any] = {"volume": self._name, "profile": self._profile, "error": None,
                                  "nodes": [replica["node"] for replica in self._initial_replicas]}
        try:
            self._record_stalls(self._start_loads())
            self._history.stop_loads()
            scan = self._history.scan(self._uris[0], TIMEOUT_SECONDS - 10)
            result |= self._history.check()
            assert scan.returncode == 0, scan.stderr
            replicas = wait_until(self._get_healthy_replicas, "three replicas are current", 1)
            self._run_volume_command("verify")
            initial_ids = {replica["id"] for replica in self._initial_replicas}
            result["replaced_replica_count"] = sum(
                replica["id"] not in initial_ids for replica in replicas)
        except AssertionError as error:
            result["error"] = str(error)
        return result | {"stalls": self._stalls}

    def _start_loads(self) -> list[Load]:
        """Each client starts at a different gateway."""
        return [self._history.start_load(self._uris[index:] + self._uris[:index],
                                         depth=self._options.depth,
                                         duration=self._options.duration + TIMEOUT_SECONDS,
                                         **load_options)
                for index, load_options in enumerate(LOAD_PROFILES[self._profile])]

    def _record_stalls(self, loads: list[Load]) -> None:
        """Records the Unix time and the seconds of each period in which no request completed."""
        request_count = 0
        progress_time = time.time()
        end_time = progress_time + self._options.duration
        is_finished = False
        while not is_finished:
            time.sleep(SAMPLE_INTERVAL_SECONDS)
            now = time.time()
            is_finished = now >= end_time
            new_count = sum(load.get_counter("read_count") + load.get_counter("write_count")
                            for load in loads)
            if new_count == request_count and not is_finished:
                continue
            if now - progress_time >= self._options.stall_seconds:
                self._stalls.append((round(progress_time, 1), round(now - progress_time, 2)))
            request_count, progress_time = new_count, now

    def _get_healthy_replicas(self) -> list[dict[str, Any]] | None:
        info = self._get_info()
        return info["replicas"] if info["health"] == "ok" and len(info["replicas"]) == 3 else None

    def _get_info(self) -> dict[str, Any]:
        return json.loads(self._run_volume_command("info", "--json"))

    def _run_volume_command(self, command: str, *arguments: str) -> str:
        return run_command(self._options.walbd, "volume", command, self._name,
                           "--config", self._options.config, *arguments).stdout


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__,
                                     formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("--walbd", type=Path, default=Path("build/walbd"),
                        help="the executable; nbd_history must be in the same directory")
    parser.add_argument("--config", required=True, help="an administrator's configuration file")
    parser.add_argument("--uri", action="append", required=True,
                        help="a gateway's NBD URI, with {volume} for the name; repeat it")
    parser.add_argument("--directory", type=Path, required=True, help="receives the histories")
    parser.add_argument("--name-prefix", default="check", help="of the new volumes")
    parser.add_argument("--volumes", type=int, default=len(LOAD_PROFILES), help="their number")
    parser.add_argument("--size", default="64M", help="of each volume")
    parser.add_argument("--depth", type=int, default=8, help="requests in flight per client")
    parser.add_argument("--duration", type=float, default=120, help="seconds of load")
    parser.add_argument("--stall-seconds", type=float, default=0.5,
                        help="the shortest stall that is listed")
    options = parser.parse_args()
    if options.volumes < 1:
        parser.error("--volumes must be at least 1")
    return options


def main() -> int:
    options = parse_options()
    options.directory.mkdir(parents=True, exist_ok=True)
    volumes = [CheckedVolume(options, index) for index in range(options.volumes)]
    print("the volumes exist; inject faults now", file=sys.stderr, flush=True)
    with ThreadPoolExecutor(len(volumes)) as executor:
        results = list(executor.map(CheckedVolume.run, volumes))
    for result in results:
        print(json.dumps(result))
    return 1 if any(result["error"] for result in results) else 0


if __name__ == "__main__":
    sys.exit(main())
