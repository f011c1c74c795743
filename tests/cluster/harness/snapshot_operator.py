"""Runs random snapshot, clone and backup commands on volumes whose clients are recorded."""

import itertools
import json
import random
import signal
import threading
import time
from collections import Counter
from dataclasses import dataclass, field
from pathlib import Path
from typing import Callable

from .cluster import BLOCK_SIZE, MIB, Cluster, Json
from .faults import GATEWAYS
from .processes import TIMEOUT_SECONDS, run_command
from .recording import History, Load
from .snapshot_checker import (SECTOR_SIZE, Image, Snapshot, add_snapshot_reads,
                               assert_equal_images, build_image, make_initial_writes)

# In the first, the load's largest discards cover a whole extent.
ROOT_VOLUME_SIZES = (20 * MIB, 2 * MIB)
ROOT_VOLUME_COUNT = len(ROOT_VOLUME_SIZES)
MAX_VOLUME_COUNT = 5
MAX_SNAPSHOT_COUNT = 4  # Of one volume.
CHECK_INTERVAL_SECONDS = 60
# conflict, unavailable, timeout and no_space of docs/cli.md.
RETRYABLE_EXIT_CODES = (6, 7, 8, 9)


@dataclass(eq=False)
class RecordedVolume:
    name: str
    history: History  # Since the volume's creation or last rollback.
    parent: Snapshot | None = None
    snapshots: list[Snapshot] = field(default_factory=list)
    load: Load | None = None


class SnapshotOperator:
    """Owns the volumes `root_names`, which are never deleted, and those derived from them.

    It kills the first attempt of a command with `interrupt_probability`, and repeats a command
    until it succeeds. Its clients end with the thread that calls `run`.
    """

    def __init__(self, cluster: Cluster, directory: Path, stop_event: threading.Event,
                 interrupt_probability: float = 0) -> None:
        directory.mkdir()
        self.counts: Counter[str] = Counter()
        self._cluster = cluster
        self._directory = directory
        self._stop_event = stop_event
        self._interrupt_probability = interrupt_probability
        self._confined_gateways = [gateway["name"] for gateway in cluster.get_status()["gateways"]
                                   if gateway["access"] == "confined"]
        self._ids = itertools.count()
        self._volumes: list[RecordedVolume] = []
        self._ended_histories: list[tuple[str, History]] = []
        self._unchecked_groups: list[list[Snapshot]] = []
        self.root_names = [self._make_name("root") for _ in range(ROOT_VOLUME_COUNT)]
        for name, size in zip(self.root_names, ROOT_VOLUME_SIZES):
            cluster.run("volume", "create", name, "--size", size)
            self._volumes.append(RecordedVolume(name, self._make_history()))

    def run(self) -> None:
        """Returns after `stop_event` is set, with every history and snapshot checked."""
        operations = [self._create_snapshots] * 3 + [self._create_clone] * 2 + [
            self._restore_backup, self._roll_back_volume, self._flatten_clone, self._read_snapshot,
            self._delete_snapshot, self._check_dirty_bitmap, self._delete_volume,
            self._verify_volume, self._move_replica, self._grow_volume]
        try:
            while not self._stop_event.is_set():
                for volume in self._volumes:
                    self._start_load(volume)
                deadline = time.monotonic() + CHECK_INTERVAL_SECONDS
                self._create_snapshots()
                self._create_clone()
                while time.monotonic() < deadline and not self._stop_event.is_set():
                    random.choice(operations)()
                    time.sleep(random.uniform(0, 0.1))
                self._check_records()
        finally:
            for volume in self._volumes:
                volume.history.stop_loads()

    def list_volume_names(self) -> list[str]:
        return [volume.name for volume in self._volumes]

    def _create_snapshots(self) -> None:
        candidates = [volume for volume in self._volumes
                      if len(volume.snapshots) < MAX_SNAPSHOT_COUNT]
        if not candidates:
            return self._delete_snapshot()
        volumes = random.sample(candidates, random.randint(1, len(candidates)))
        name = self._make_name("snapshot")
        start_ns = time.monotonic_ns()
        self._repeat_command("snapshot", "create", *(volume.name for volume in volumes), name,
                             "--if-not-exists")
        end_ns = time.monotonic_ns()
        for volume in volumes:
            volume.snapshots.append(Snapshot(name, volume.history, start_ns, end_ns))
        self._unchecked_groups.append([volume.snapshots[-1] for volume in volumes])
        self.counts["group snapshots"] += len(volumes) > 1

    def _read_snapshot(self) -> None:
        if choice := self._choose_snapshot():
            self._scan_snapshot(*choice)

    def _delete_snapshot(self) -> None:
        if choice := self._choose_snapshot(lambda snapshot: not self._has_clone(snapshot)):
            self._scan_and_delete_snapshot(*choice)

    def _scan_and_delete_snapshot(self, volume: RecordedVolume, snapshot: Snapshot) -> None:
        self._scan_snapshot(volume, snapshot)
        self._repeat_command("snapshot", "delete", volume.name, snapshot.name, "--yes",
                             "--if-exists")
        volume.snapshots.remove(snapshot)

    def _check_dirty_bitmap(self) -> None:
        volume = random.choice(self._volumes)
        if len(volume.snapshots) < 2:
            return
        older, newer = sorted(random.sample(volume.snapshots, 2), key=volume.snapshots.index)
        older_image, newer_image = (snapshot.image or self._scan_snapshot(volume, snapshot)
                                    for snapshot in (older, newer))
        result = run_command("nbdinfo", f"--map=qemu:dirty-bitmap:{older.name}", "--json",
                             self._choose_nbd_uri(f"{volume.name}@snapshot:{newer.name}"),
                             check=False)
        if result.returncode != 0:  # nbdinfo does not reconnect.
            return
        older_image = pad_image(older_image, len(newer_image))
        for extent in json.loads(result.stdout):
            sectors = slice(extent["offset"] // SECTOR_SIZE,
                            (extent["offset"] + extent["length"]) // SECTOR_SIZE)
            if extent["type"] == 0:
                assert_equal_images(newer_image[sectors], older_image[sectors],
                                    f"{volume.name} changed between {older.name} and {newer.name} "
                                    f"in the clean extent {extent}")
        self.counts["dirty bitmaps"] += 1

    def _create_clone(self) -> None:
        if len(self._volumes) == MAX_VOLUME_COUNT:
            return self._delete_volume()
        if choice := self._choose_snapshot():
            source, snapshot = choice
            image = snapshot.image or self._scan_snapshot(source, snapshot)
            name = self._make_name("clone")
            self._repeat_command("volume", "clone", source.name, name, "--snapshot", snapshot.name,
                                 "--size", len(image) * SECTOR_SIZE + random.choice([0, MIB]),
                                 "--if-not-exists")
            self._volumes.append(RecordedVolume(name, self._make_history(image), snapshot))
            self._start_load(self._volumes[-1])

    def _flatten_clone(self) -> None:
        clones = [volume for volume in self._volumes
                  if volume.parent and not any(map(self._has_clone, volume.snapshots))]
        if not clones:
            return
        volume = random.choice(clones)
        while volume.snapshots:
            self._scan_and_delete_snapshot(volume, random.choice(volume.snapshots))
        self._repeat_command("volume", "flatten", volume.name)
        volume.parent = None

    def _roll_back_volume(self) -> None:
        if not (choice := self._choose_snapshot()):
            return
        volume, snapshot = choice
        image = snapshot.image or self._scan_snapshot(volume, snapshot)
        self._end_history(volume)
        old_image = self._read_image(volume.name)

        def check_atomicity() -> bool:
            actual = self._read_image(volume.name)
            if actual != pad_image(old_image, len(actual)):
                assert_equal_images(actual, pad_image(image, len(actual)),
                                    f"{volume.name} shows a partial rollback to {snapshot.name}")
            return False

        self._repeat_command("volume", "rollback", volume.name, "--snapshot", snapshot.name,
                             "--yes", on_failure=check_atomicity)
        volume.history = self._make_history(image)
        self._start_load(volume)

    def _restore_backup(self) -> None:
        """Copies some snapshots of a volume to a new one through difference files."""
        source = random.choice(self._volumes)
        if len(self._volumes) == MAX_VOLUME_COUNT or not source.snapshots:
            return
        snapshots = sorted(random.sample(source.snapshots, min(3, len(source.snapshots))),
                           key=source.snapshots.index)
        name, path = self._make_name("restored"), self._directory / "backup"
        copies: list[Snapshot] = []
        for snapshot in snapshots:
            image = snapshot.image or self._scan_snapshot(source, snapshot)
            self._repeat_command("volume", "export", source.name, path, "--overwrite", "--snapshot",
                                 snapshot.name, "--incremental",
                                 *(["--since", copies[-1].name] if copies else []))
            # A full import replaces a volume whose import is incomplete, even with its snapshot.
            self._repeat_command(
                "volume", "import", name, path, "--incremental",
                on_failure=lambda: self._is_listed(name, snapshot.name)
                and not self._get_info(name)["settings"]["importing"])
            copies.append(Snapshot(snapshot.name, snapshot.history, 0, 0, image))
        self._volumes.append(RecordedVolume(name, self._make_history(image), None, copies))
        self._start_load(self._volumes[-1])

    def _delete_volume(self) -> None:
        volumes = [volume for volume in self._volumes[ROOT_VOLUME_COUNT:]
                   if not any(map(self._has_clone, volume.snapshots))]
        if not volumes:
            return
        volume = random.choice(volumes)
        for snapshot in volume.snapshots:
            self._scan_snapshot(volume, snapshot)
        self._end_history(volume)
        self._repeat_command("volume", "delete", volume.name, "--yes", "--if-exists")
        self._volumes.remove(volume)

    def _verify_volume(self) -> None:
        """The command prints a report only if all three replicas answer."""
        name = random.choice(self._volumes).name
        result = self._cluster.run("volume", "verify", name, "--json", check=False)
        if result.stdout:
            assert json.loads(result.stdout)["differing_block_count"] == 0, result
            self.counts["volume verify"] += 1

    def _move_replica(self) -> None:
        name = random.choice(self._volumes).name
        replicas = self._get_info(name)["replicas"]
        result = self._cluster.run("volume", "move", name, "--from",
                                   random.choice(replicas)["store_id"], check=False)
        self.counts["volume move"] += result.returncode == 0

    def _grow_volume(self) -> None:
        """RandomOperator resizes the root volumes."""
        if volumes := self._volumes[ROOT_VOLUME_COUNT:]:
            name = random.choice(volumes).name
            size = self._get_info(name)["size_bytes"]
            self._repeat_command("volume", "resize", name, "--size",
                                 size + random.randint(1, 256) * BLOCK_SIZE)

    def _check_records(self) -> None:
        for volume in self._volumes:
            self._stop_load_and_scan(volume)
            for snapshot in volume.snapshots:
                self._scan_snapshot(volume, snapshot)
        add_snapshot_reads(self._unchecked_groups)
        self._unchecked_groups.clear()
        for name, history in self._ended_histories + [(volume.name, volume.history)
                                                      for volume in self._volumes]:
            print(time.strftime("%T"), "checking", name, flush=True)
            history.check()
        while self._ended_histories:
            self._ended_histories.pop()[1].delete_files()

    def _start_load(self, volume: RecordedVolume) -> None:
        """A rate limit leaves blocks that the volume shares with its snapshots or its parent."""
        self._repeat_command("volume", "set", volume.name, "--iops", random.choice([0, 500, 3000]))
        for gateway in self._confined_gateways:
            self._repeat_command("volume", "attach", volume.name, "--to", gateway)
        uris = []
        for gateway in GATEWAYS:
            socket_path = self._cluster.directory / gateway / "vhost" / f"{volume.name}.sock"
            if not socket_path.exists():
                socket_path.touch()
            uris += [f"vhost-user:{socket_path}", self._get_nbd_uri(volume.name, gateway)]
        # A VM that has lost a root volume to RandomOperator's takeover waits until it is restarted.
        options = {"timeout": 3} if volume.name in self.root_names else {}
        volume.load = volume.history.start_load(
            random.sample(uris, len(uris)), all_commands=True, depth=random.choice([2, 8, 16]),
            reconnect_interval=random.choice([2, 600]), **options)

    def _stop_load_and_scan(self, volume: RecordedVolume) -> None:
        assert volume.load
        volume.load.wait_for_increase("write_count", 1)
        volume.load.wait_for_outstanding_requests()
        volume.history.stop_loads()
        for counter in ("read_count", "write_count", "session_count"):
            self.counts[counter] += volume.load.get_counter(counter)
        self._scan_export(volume.history, volume.name)

    def _end_history(self, volume: RecordedVolume) -> None:
        self._stop_load_and_scan(volume)
        self._ended_histories.append((volume.name, volume.history))

    def _scan_snapshot(self, volume: RecordedVolume, snapshot: Snapshot) -> Image:
        image = self._read_image(f"{volume.name}@snapshot:{snapshot.name}")
        snapshot.record_image(image)
        self.counts["snapshot scans"] += 1
        return image

    def _read_image(self, export_name: str) -> Image:
        history = self._make_history()
        self._scan_export(history, export_name)
        image = build_image(history.read_events())
        history.delete_files()
        return image

    def _scan_export(self, history: History, export_name: str) -> None:
        result = history.scan(self._choose_nbd_uri(export_name), TIMEOUT_SECONDS - 10)
        assert result.returncode == 0, f"{export_name}: {result.stderr}"

    def _choose_snapshot(self, is_eligible: Callable[[Snapshot], bool] = lambda _: True
                         ) -> tuple[RecordedVolume, Snapshot] | None:
        choices = [(volume, snapshot) for volume in self._volumes for snapshot in volume.snapshots
                   if is_eligible(snapshot)]
        return random.choice(choices) if choices else None

    def _has_clone(self, snapshot: Snapshot) -> bool:
        return any(volume.parent is snapshot for volume in self._volumes)

    def _get_info(self, volume_name: str) -> Json:
        return json.loads(self._repeat_command("volume", "info", volume_name))

    def _is_listed(self, volume_name: str, snapshot_name: str) -> bool:
        result = self._cluster.run("snapshot", "list", volume_name, "--json", check=False)
        return result.returncode == 0 and any(
            snapshot["name"] == snapshot_name and not snapshot["creating"]
            for snapshot in json.loads(result.stdout))

    def _get_nbd_uri(self, export_name: str, gateway: str) -> str:
        return f"nbd+unix:///{export_name}?socket={self._cluster.directory / gateway}/nbd.sock"

    def _choose_nbd_uri(self, export_name: str) -> str:
        return self._get_nbd_uri(export_name, random.choice(GATEWAYS))

    def _make_name(self, kind: str) -> str:
        return f"{self._directory.name}-{kind}{next(self._ids)}"

    def _make_history(self, initial_image: Image | None = None) -> History:
        history = History(self._cluster.executable.with_name("nbd_history"),
                          self._directory / self._make_name("history"),
                          self._cluster.check_processes)
        if initial_image:
            history.add_events(make_initial_writes(initial_image))
        return history

    def _repeat_command(self, *arguments: object,
                        on_failure: Callable[[], bool] = lambda: False) -> str:
        """Returns the command's JSON. `on_failure` returns whether the attempt took effect."""
        command = [*self._cluster.command_prefix, self._cluster.executable, *arguments, "--json",
                   "--config", self._cluster.get_config_path()]
        prefix: list[object] = []
        if random.random() < self._interrupt_probability:
            prefix = ["timeout", "--signal=KILL", random.uniform(0.02, 0.3)]
        deadline = time.monotonic() + TIMEOUT_SECONDS
        while True:
            result = run_command(*prefix, *command, check=False)
            print(time.strftime("%T"), *arguments, "->", result.returncode,
                  *result.stderr.splitlines()[-1:], flush=True)
            if result.returncode == 0 or on_failure():
                self.counts[f"{arguments[0]} {arguments[1]}"] += 1
                return result.stdout
            was_interrupted = bool(prefix) and result.returncode == -signal.SIGKILL
            self.counts["interrupted commands" if was_interrupted else "failed commands"] += 1
            assert was_interrupted or result.returncode in RETRYABLE_EXIT_CODES, result
            assert time.monotonic() < deadline, f"timed out repeating {result}"
            prefix = []
            time.sleep(0.3)


def pad_image(image: Image, sector_count: int) -> Image:
    return image + Image("Q", [0]) * (sector_count - len(image))
