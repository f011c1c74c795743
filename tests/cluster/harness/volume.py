"""A volume whose clients are recorded and checked."""

import contextlib
import json
from pathlib import Path
from typing import Iterator

import nbd

from .cluster import MIB, Cluster, Json
from .processes import TIMEOUT_SECONDS
from .recording import History, Load

VOLUME_SIZE = 256 * MIB

# Longer than the 10 s for which a new session waits for the third replica after a crash.
UNAVAILABLE_SECONDS = 13.0


@contextlib.contextmanager
def connect(uri: str) -> Iterator[nbd.NBD]:
    """Yields a libnbd handle that also sends requests that it knows to be invalid."""
    handle = nbd.NBD()
    handle.set_strict_mode(0)
    handle.connect_uri(uri)
    yield handle
    handle.shutdown()


class Volume:
    def __init__(self, cluster: Cluster, history_directory: Path, name: str, size: int) -> None:
        cluster.run("volume", "create", name, "--size", size)
        self.name = name
        self.size = size
        self.history = History(cluster.executable.with_name("nbd_history"), history_directory,
                               cluster.check_processes)
        self._cluster = cluster
        self._uris = {
            gateway: cluster.run("volume", "uri", name, "--gateway", gateway).stdout.strip()
            for gateway in cluster.list_processes() if gateway.startswith("gateway")}
        self._initial_replica_ids = self._get_replica_ids()

    def get_uri(self, gateway: str = "gateway0") -> str:
        return self._uris[gateway]

    def get_info(self) -> Json:
        return json.loads(self._cluster.run("volume", "info", self.name, "--json").stdout)

    def get_replica(self, node: str) -> Json:
        return next(replica for replica in self.get_info()["replicas"] if replica["node"] == node)

    def start_load(self, gateways: tuple[str, ...] = ("gateway0",), **options: object) -> Load:
        return self.history.start_load([self.get_uri(gateway) for gateway in gateways], **options)

    def start_writes(self, **options: object) -> Load:
        """Starts a load that needs no read. Waiting reads would hide a wrong acknowledgement."""
        return self.start_load(("gateway0",), read_percent=0, whole_blocks=True, **options)

    def write_and_detach(self, byte_count: int) -> None:
        load = self.start_load()
        load.wait_for_writes(byte_count)
        load.stop()

    def scan(self, gateway: str = "gateway0") -> None:
        """Reads every block into the history."""
        result = self.history.scan(self.get_uri(gateway), TIMEOUT_SECONDS - 10)
        assert result.returncode == 0, result.stderr

    def assert_unavailable(self) -> None:
        result = self.history.scan(self.get_uri(), UNAVAILABLE_SECONDS)
        assert json.loads(result.stdout.splitlines()[-1])["read_count"] == 0, "reads were served"
        assert self.get_info()["health"] == "unavailable"

    def wait_until_healthy(self) -> None:
        def is_healthy() -> bool:
            info = self.get_info()
            return info["health"] == "ok" and len(info["replicas"]) == 3

        self._cluster.wait_until(is_healthy, f"{self.name} has three current replicas")

    def wait_until_resyncing(self, node: str) -> Json:
        """Returns the replica on `node` once it reports the size of its resync."""
        def find_replica() -> Json | None:
            return next((replica for replica in self.get_info()["replicas"]
                         if replica["node"] == node and replica["state"] == "resyncing"
                         and replica["resync_total_blocks"] > 0), None)

        return self._cluster.wait_until(find_replica, f"{node} resyncs {self.name}", 0.05)

    def verify(self) -> None:
        self._cluster.run("volume", "verify", self.name)

    def assert_undamaged(self) -> None:
        """Fails if redundancy has hidden a store's mistake: crashes alone must damage nothing."""
        assert self._get_replica_ids() == self._initial_replica_ids, "a replica was replaced"
        for node in self._cluster.get_status()["nodes"]:
            for store in node["stores"]:
                statistics = store["statistics"]
                assert not statistics or statistics["checksum_error_count"] == 0, node

    def check_promises(self, *, disk_was_damaged: bool = False) -> None:
        """Ends the load, and checks the history, the final content and the three replicas."""
        self.history.stop_loads()
        self.scan()
        print(self.name, self.history.check())
        self.wait_until_healthy()
        self.verify()
        if not disk_was_damaged:
            self.assert_undamaged()

    def check_without_node(self, node: str) -> None:
        """Checks that the other two replicas hold the whole volume."""
        self._cluster.kill(node)
        self.scan()
        self.history.check()
        self._cluster.start(node)
        self.wait_until_healthy()

    def _get_replica_ids(self) -> set[str]:
        return {replica["id"] for replica in self.get_info()["replicas"]}
