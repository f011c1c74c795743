"""A local walbd cluster, driven through the command line."""

import contextlib
import json
import re
import signal
import subprocess
import tomllib
from pathlib import Path
from typing import Any, Callable, Iterator

import tomli_w

from .processes import TIMEOUT_SECONDS, DetachedProcess, Result, run_command, wait_until

MIB = 1 << 20
BLOCK_SIZE = 4096
JOURNAL_SIZE = 16 * MIB
SHARDED_NODE_SETTINGS: dict[str, object] = {"min_shard_journal_size": 4 * MIB}
NODES = ("node0", "node1", "node2")

Json = dict[str, Any]

_CRASH_PATTERN = re.compile(r"Sanitizer|runtime error:|[Cc]heck failed|terminate called")


class Cluster:
    """Tracks the processes that should be running, and fails a wait if one of them has exited."""

    def __init__(self, executable: Path, directory: Path, base_port: int) -> None:
        self.executable = self._executable_under_test = executable
        self.directory = directory
        self.base_port = base_port
        # Wrap the commands that start the named processes, and all other commands.
        self.process_prefixes: dict[str, list[str]] = {}
        self.command_prefix: list[str] = []
        self.default_node_settings: dict[str, object] = {}
        # If set, `configure` moves each etcd member's directory there, and leaves a link.
        self.etcd_parent_directory: Path | None = None
        self._processes: dict[str, DetachedProcess] = {}
        self._log_start_offsets: dict[str, int] = {}
        # Runs `dev down` at the end of its input, which also comes if the test runner is killed.
        self._cleanup = subprocess.Popen(
            ["sh", "-c", 'read -r _; exec "$0" dev down --dir "$1"', executable, directory],
            stdin=subprocess.PIPE, stdout=subprocess.DEVNULL, start_new_session=True)

    def configure(self, *, nodes: int = 3, stores_per_node: int = 1, gateways: int = 1,
                  etcd_members: int = 1, controllers: int = 1,
                  journal_size: int = JOURNAL_SIZE, store_size: str = "8G",
                  volatile_cache: bool = True, nbd_tcp: bool = False,
                  encrypt_local: bool | None = None, **node_settings: object) -> None:
        """Writes the configuration files. `node_settings` go into each `[node]` section."""
        self.run_dev("up", "--no-start", "--base-port", self.base_port, "--nodes", nodes,
                     "--stores-per-node", stores_per_node, "--gateways", gateways,
                     "--etcd-members", etcd_members, "--controllers", controllers,
                     "--journal-size", journal_size, "--store-size", store_size,
                     *(["--volatile-cache"] if volatile_cache else []),
                     *([] if encrypt_local is None else
                       [f"--encrypt-local={str(encrypt_local).lower()}"]),
                     *(["--nbd-tcp"] if nbd_tcp else []))
        if self.etcd_parent_directory:
            for path in list(self.directory.glob("etcd[0-9]*")):
                run_command("mv", path, self.etcd_parent_directory)  # It preserves the owner.
                path.symlink_to(self.etcd_parent_directory / path.name)
        for index in range(nodes):
            with self.edit_config(f"node{index}") as config:
                config["node"].update(self.default_node_settings | node_settings)

    def get_config_path(self, name: str = "") -> Path:
        """Returns the configuration of process `name`, or by default of the command line."""
        return self.directory / name / "walbd.toml"

    def read_config(self, name: str = "") -> Json:
        return tomllib.loads(self.get_config_path(name).read_text())

    @contextlib.contextmanager
    def edit_config(self, name: str = "") -> Iterator[Json]:
        config = self.read_config(name)
        yield config
        self.get_config_path(name).write_text(tomli_w.dumps(config))

    def get_store_path(self, node: str) -> Path:
        return self.directory / node / self.read_config(node)["node"]["stores"][0]["path"]

    def set_store_path(self, node: str, path: Path) -> None:
        with self.edit_config(node) as config:
            config["node"]["stores"][0]["path"] = str(path)

    def run(self, *arguments: object, check: bool = True) -> subprocess.CompletedProcess[str]:
        return run_command(*self.command_prefix, "env", f"WALBD_CONFIG={self.get_config_path()}",
                           self.executable, *arguments, check=check)

    def run_dev(self, *arguments: object, check: bool = True) -> subprocess.CompletedProcess[str]:
        return self.run("dev", *arguments, "--dir", self.directory, check=check)

    def list_processes(self) -> list[str]:
        """Returns the name of every configured process except the relays, etcd first."""
        return [path.name for prefix in ("etcd", "controller", "node", "gateway")
                for path in sorted(self.directory.glob(f"{prefix}[0-9]*"))]

    def list_relays(self) -> list[str]:
        """relayN serves the VMs of gatewayN. The executable of an earlier release knows none."""
        if self.executable != self._executable_under_test:
            return []
        return [path.name for path in sorted(self.directory.glob("relay[0-9]*"))]

    def start_all(self) -> None:
        self.run_dev("up")
        for name in self.list_processes() + self.list_relays():
            self._track_process(name)

    def start(self, *names: str, wait: bool = True) -> None:
        """Also starts the relay of each gateway in `names`, unless it is running."""
        relays = [relay for relay in self.list_relays() if relay not in (*self._processes, *names)
                  and relay.replace("relay", "gateway") in names]
        for name in (*relays, *names):
            self._log_start_offsets[name] = len(self.read_log(name))
            run_command(*self.process_prefixes.get(name, self.command_prefix), self.executable,
                        "dev", "start", name, "--dir", self.directory,
                        *([] if wait else ["--no-wait"]))
            self._track_process(name)

    def stop(self, *names: str) -> None:
        """Stops processes cleanly."""
        self.check_processes()
        self.allow_exit(*names)
        for name in names:
            self.run_dev("stop", name)
            assert self._processes.pop(name).has_exited(TIMEOUT_SECONDS), f"{name} did not stop"

    def kill(self, *names: str) -> None:
        """Kills processes together: none of them sees another one exit."""
        self.check_processes()
        self.pause(*names)
        self.allow_exit(*names)
        self._send_signal(signal.SIGKILL, names)
        self.wait_for_exit(*names)

    def allow_exit(self, *names: str) -> None:
        for name in names:
            self._processes[name].is_exit_expected = True

    def wait_for_exit(self, *names: str) -> None:
        for name in names:
            assert self._processes[name].has_exited(TIMEOUT_SECONDS), f"{name} did not exit"
            del self._processes[name]

    def pause(self, *names: str) -> None:
        """Waits, because other threads run on until one of them has handled the signal."""
        self._send_signal(signal.SIGSTOP, names)
        for name in names:
            wait_until(self._processes[name].is_stopped, f"{name} is paused", 0.001)

    def resume(self, *names: str) -> None:
        self._send_signal(signal.SIGCONT, names)

    def get_pid(self, name: str) -> int:
        return self._processes[name].pid

    def is_alive(self, name: str) -> bool:
        return not self._processes[name].has_exited()

    def has_become_ready(self, name: str) -> bool:
        """Returns whether the server has logged its readiness since the last `start`."""
        return "is ready" in self.read_log(name)[self._log_start_offsets.get(name, 0):]

    def check_processes(self) -> None:
        exited = [name for name, process in list(self._processes.items())
                  if process.has_exited() and not process.is_exit_expected]
        assert not exited, f"{exited} exited unexpectedly"

    def wait_until(self, get_result: Callable[[], Result | None], description: str,
                   interval_seconds: float = 0.2) -> Result:
        def get_checked_result() -> Result | None:
            self.check_processes()
            return get_result()

        return wait_until(get_checked_result, description, interval_seconds)

    def get_status(self) -> Json:
        return json.loads(self.run("status", "--json").stdout)

    def wait_until_epoch_has_all_nodes(self) -> None:
        """Before that, no controller could confirm the catalog after a loss of etcd's data."""
        def read_node_counts() -> list[int]:
            return [int(field, 16) for path in self.directory.glob("gateway0/catalog-epoch-*0")
                    for field in path.read_text().split()[3:4]]

        node_count = sum(name.startswith("node") for name in self.list_processes())
        self.wait_until(lambda: read_node_counts() == [node_count],
                        f"gateway0 has saved a catalog epoch with {node_count} nodes", 0.01)

    def wait_until_catalog_is_confirmed(self) -> None:
        self.wait_until(lambda: self.get_status()["catalog"]["confirmed"],
                        "the catalog is confirmed")

    def get_store_status(self, node: str) -> Json:
        nodes = json.loads(self.run("node", "list", "--json").stdout)
        return next(entry for entry in nodes if entry["name"] == node)["stores"][0]

    def get_statistic(self, node: str, name: str) -> int:
        return self.get_store_status(node)["statistics"][name]

    def wait_until_flushed(self, node: str) -> None:
        self.wait_until(lambda: self.get_statistic(node, "journal_unflushed_bytes") == 0,
                        f"the journal of {node} is flushed")

    def read_log(self, name: str) -> str:
        path = self.directory / name / "log"
        return path.read_text(errors="replace") if path.exists() else ""

    def shut_down(self) -> None:
        """Stops everything, and fails if a process crashed during the test or while stopping."""
        try:
            self.check_processes()
        finally:
            try:
                self._cleanup.communicate(timeout=TIMEOUT_SECONDS)
            finally:
                self._send_signal(signal.SIGKILL, tuple(self._processes))
                self._processes.clear()
        for name in self.list_processes() + self.list_relays():
            log = self.read_log(name)
            match = _CRASH_PATTERN.search(log)
            assert not match, f"{name} crashed:\n{log[max(match.start() - 500, 0):][:6000]}"

    def _track_process(self, name: str) -> None:
        self._processes[name] = DetachedProcess(int((self.directory / name / "pid").read_text()))

    def _send_signal(self, number: signal.Signals, names: tuple[str, ...]) -> None:
        for name in names:
            self._processes[name].send_signal(number)
