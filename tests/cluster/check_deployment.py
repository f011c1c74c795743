#!/usr/bin/python3
"""Checks the promises of a running cluster, which may span machines, from one client machine.

It creates volumes and records clients on them while the caller injects faults. Then it reads
every block, checks each history, waits for three current replicas and compares them. It prints one
line of JSON per volume, and exits 0 only if every check passed.
"""

import argparse
import functools
import json
import random
import signal
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from harness.operations import RandomOperator
from harness.processes import TIMEOUT_SECONDS, run_command, wait_until
from harness.recording import History, Load

SAMPLE_INTERVAL_SECONDS = 0.05
VHOST_USER_SCHEME = "vhost-user:"

# The volumes take these in turn. Each has the `nbd_history record` options of its clients.
LOAD_PROFILES: dict[str, list[dict[str, object]]] = {
    "steady": [{}],
    "writes": [{"read_percent": 0, "whole_blocks": True}],
    "moving": [{"reconnect_interval": 4, "timeout": 3}],
    "competing": [{"reconnect_interval": 2, "timeout": 8}, {"reconnect_interval": 3, "timeout": 1}],
}


def run_walbd(options: argparse.Namespace, *arguments: object,
              check: bool = True) -> subprocess.CompletedProcess[str]:
    return run_command(options.walbd, *arguments, "--config", options.config, check=check)


class CheckedVolume:
    def __init__(self, options: argparse.Namespace, index: int) -> None:
        self._options = options
        self.name = f"{options.name_prefix}-{index}"
        self._profile = list(LOAD_PROFILES)[index % len(LOAD_PROFILES)]
        self._uris = [template.replace("{volume}", self.name)
                      for template in random.sample(options.uri, len(options.uri))]
        self._run_volume_command("create", "--size", options.size)
        for gateway in options.gateway:
            self._run_volume_command("attach", "--to", gateway)
        for uri in self._uris:
            if uri.startswith(VHOST_USER_SCHEME):
                Path(uri.removeprefix(VHOST_USER_SCHEME)).touch()
        self._initial_replicas = self._get_info()["replicas"]
        self._history = History(options.walbd.with_name("nbd_history"),
                                options.directory / self.name)
        self._stalls: list[tuple[float, float]] = []

    def run(self, stop_event: threading.Event) -> dict[str, Any]:
        result: dict[str, Any] = {"volume": self.name, "profile": self._profile, "error": None,
                                  "nodes": [replica["node"] for replica in self._initial_replicas]}
        try:
            loads = self._start_loads()
            self._record_stalls(loads, stop_event)
            for load in loads:
                load.wait_for_outstanding_requests()
            self._history.stop_loads()
            for counter in ("read_count", "write_count", "session_count"):
                result[counter] = sum(load.get_counter(counter) for load in loads)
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
        # A VM that has lost its volume to a takeover waits until it is restarted.
        default_options = {"timeout": 30} if self._options.operator else {}
        return [self._history.start_load(self._uris[index:] + self._uris[:index],
                                         depth=self._options.depth, all_commands=True,
                                         duration=self._options.duration + 3 * TIMEOUT_SECONDS,
                                         **(default_options | load_options))
                for index, load_options in enumerate(LOAD_PROFILES[self._profile])]

    def _record_stalls(self, loads: list[Load], stop_event: threading.Event) -> None:
        """Records the Unix time and the seconds of each period in which no request completed."""
        request_count = 0
        progress_time = time.time()
        is_finished = False
        while not is_finished:
            is_finished = stop_event.wait(SAMPLE_INTERVAL_SECONDS)
            now = time.time()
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
        return run_walbd(self._options, "volume", command, self.name, *arguments).stdout


def run_operator(options: argparse.Namespace, volumes: list[CheckedVolume],
                 stop_event: threading.Event) -> None:
    if not options.operator:
        return
    operator = RandomOperator(functools.partial(run_walbd, options, check=False),
                              [volume.name for volume in volumes], stop_event)
    operator.run()
    print(json.dumps({"command_counts": operator.success_counts}))


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__,
                                     formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("--walbd", type=Path, default=Path("build/walbd"),
                        help="the executable; nbd_history must be in the same directory")
    parser.add_argument("--config", required=True, help="an administrator's configuration file")
    parser.add_argument("--uri", action="append", required=True,
                        help="a gateway's NBD URI or vhost-user:SOCKET, with {volume} for the "
                             "name; repeat it")
    parser.add_argument("--gateway", action="append", default=[],
                        help="a confined gateway that is granted the volumes; repeat it; without "
                             "it, all of them are")
    parser.add_argument("--directory", type=Path, required=True, help="receives the histories")
    parser.add_argument("--name-prefix", default="check", help="of the new volumes")
    parser.add_argument("--volumes", type=int, default=len(LOAD_PROFILES), help="their number")
    parser.add_argument("--size", default="64M", help="of each volume")
    parser.add_argument("--depth", type=int, default=8, help="requests in flight per client")
    parser.add_argument("--duration", type=float, default=120,
                        help="seconds of load, which SIGUSR1 ends early")
    parser.add_argument("--operator", action="store_true",
                        help="also grow, limit and hand over the volumes, and drain any node")
    parser.add_argument("--stall-seconds", type=float, default=0.5,
                        help="the shortest stall that is listed")
    options = parser.parse_args()
    if options.volumes < 1:
        parser.error("--volumes must be at least 1")
    return options


def main() -> int:
    options = parse_options()
    options.directory.mkdir(parents=True, exist_ok=True)
    gateways = json.loads(run_walbd(options, "status", "--json").stdout)["gateways"]
    options.gateway = options.gateway or [gateway["name"] for gateway in gateways
                                          if gateway["access"] == "confined"]
    volumes = [CheckedVolume(options, index) for index in range(options.volumes)]
    print("the volumes exist; inject faults now", file=sys.stderr, flush=True)
    stop_operator, stop_loads = threading.Event(), threading.Event()
    signal.signal(signal.SIGUSR1, lambda *_: stop_operator.set())
    with ThreadPoolExecutor(len(volumes) + 1) as executor:
        checks = [executor.submit(volume.run, stop_loads) for volume in volumes]
        try:
            commands = executor.submit(run_operator, options, volumes, stop_operator)
            stop_operator.wait(options.duration)
            stop_operator.set()
            commands.result()
        finally:
            stop_operator.set()
            stop_loads.set()
    results = [check.result() for check in checks]
    for result in results:
        print(json.dumps(result))
    return 1 if any(result["error"] for result in results) else 0


if __name__ == "__main__":
    sys.exit(main())
