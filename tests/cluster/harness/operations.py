"""An operator who runs random commands against a cluster while it has faults."""

import json
import random
import subprocess
import threading
from collections import Counter
from typing import Callable

from .cluster import BLOCK_SIZE
from .processes import wait_until

# Runs walbd with the arguments, and returns whatever the exit code.
RunWalbd = Callable[..., subprocess.CompletedProcess[str]]


class RandomOperator:
    """A command may fail during a fault, but only with exit code 1."""

    def __init__(self, run_walbd: RunWalbd, volume_names: list[str],
                 stop_event: threading.Event) -> None:
        self.success_counts: Counter[str] = Counter()
        self._run_walbd = run_walbd
        self._stop_event = stop_event
        status = json.loads(run_walbd("status", "--json").stdout)
        self._nodes = [node["name"] for node in status["nodes"]]
        self._gateways = [gateway["name"] for gateway in status["gateways"]]
        self._sizes = {volume["name"]: volume["size_bytes"] for volume in status["volumes"]
                       if volume["name"] in volume_names}

    def run(self) -> None:
        """Returns after `stop_event` is set, and leaves no drain, handover or limit behind."""
        while not self._stop_event.wait(random.uniform(0, 1)):
            operation = random.choice([self._grow_volume, self._limit_volume, self._pass_volume,
                                       self._pass_volume, self._drain_node, self._reuse_space])
            operation(random.choice(list(self._sizes)))

    def _grow_volume(self, name: str) -> None:
        self._sizes[name] += random.randint(1, 256) * BLOCK_SIZE
        self._try_command("volume", "resize", name, "--size", self._sizes[name])

    def _limit_volume(self, name: str) -> None:
        self._try_command("volume", "set", name, "--iops", 500)
        self._undo_later(1, "volume", "set", name, "--iops", 0)

    def _pass_volume(self, name: str) -> None:
        command = random.choice([["handover", "start"], ["takeover", "--yes"]])
        self._try_command("volume", *command, name, "--to", random.choice(self._gateways))
        self._undo_later(3, "volume", "handover", "end", name)

    def _drain_node(self, _name: str) -> None:
        node = random.choice(self._nodes)
        self._try_command("node", "drain", node)
        self._undo_later(6, "node", "undrain", node)

    def _reuse_space(self, name: str) -> None:
        """Leaves foreign data in free extents, which the checked volumes must never return."""
        scratch_name = f"{name}-scratch"
        self._try_command("volume", "import", scratch_name, "/proc/self/exe")
        self._try_command("volume", "delete", scratch_name, "--yes")

    def _undo_later(self, max_delay_seconds: float, *arguments: object) -> None:
        self._stop_event.wait(random.uniform(0, max_delay_seconds))
        wait_until(lambda: self._try_command(*arguments), f"{arguments} succeeds", 0.5)

    def _try_command(self, *arguments: object) -> bool:
        result = self._run_walbd(*arguments)
        assert result.returncode in (0, 1), result
        self.success_counts[f"{arguments[0]} {arguments[1]}"] += result.returncode == 0
        return result.returncode == 0
