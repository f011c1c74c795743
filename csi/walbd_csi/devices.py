"""The block devices of this node, through `walbd volume map`."""

import json
import logging
import subprocess
import time
from pathlib import Path
from typing import Any

from grpc import StatusCode

from .common import ATTACHMENT_PREFIX, CsiError, Json, convert_error

SECTOR_SIZE = 4096
PROBE_TIMEOUT_SECONDS = 5
PROBE_INTERVAL_SECONDS = 10
# How `volume map` reports a device whose attachment, grant or volume is gone.
LOST_VOLUME_CODES = (StatusCode.FAILED_PRECONDITION, StatusCode.PERMISSION_DENIED,
                     StatusCode.NOT_FOUND)


class Devices:
    def __init__(self, executable: str, config_path: Path) -> None:
        self._command = [executable, "--config", str(config_path), "volume"]
        self._probes: dict[str, subprocess.Popen[bytes]] = {}  # By device path. Only the monitor's.

    def list_mappings(self) -> list[Json]:
        """Returns those of this driver."""
        return [mapping for mapping in self._run_walbd("list-mapped")
                if mapping["attachment"].startswith(ATTACHMENT_PREFIX)]

    def find_mapping(self, name: str) -> Json | None:
        return next((entry for entry in self.list_mappings() if entry["name"] == name), None)

    def map_volume(self, name: str, attachment: str, is_read_only: bool) -> Json:
        """For a mapped volume, it updates the size and restarts a keeper that has died."""
        return self._run_walbd("map", name, f"--attachment={attachment}",
                               f"--sector-size={SECTOR_SIZE}",
                               *(["--read-only"] if is_read_only else []))

    def refresh_mapping(self, mapping: Json) -> Json:
        return self.map_volume(mapping["name"], mapping["attachment"], mapping["read_only"])

    def unmap_volume(self, name: str) -> None:
        try:
            self._run_walbd("unmap", name)
        except CsiError as error:
            if error.code != StatusCode.INTERNAL:
                raise
            logging.warning("%s", error)  # A device that has lost its volume cannot be flushed.
            self._run_walbd("unmap", name, "--force")

    def monitor_devices(self) -> None:
        """Fails the I/O of fenced devices, whose pods and mounts could never end otherwise."""
        for mapping in self.list_mappings():  # The keepers have died with the previous container.
            try:
                self.refresh_mapping(mapping)
            except CsiError as error:
                logging.warning("%s: %s", mapping["device"], error)
        while True:
            time.sleep(PROBE_INTERVAL_SECONDS - PROBE_TIMEOUT_SECONDS)
            try:
                self._repair_stalled_devices()
            except (CsiError, OSError) as error:
                logging.warning("cannot check the devices: %s", error)

    def _repair_stalled_devices(self) -> None:
        mappings = self.list_mappings()
        for device in {mapping["device"] for mapping in mappings} - self._probes.keys():
            self._probes[device] = subprocess.Popen(
                ["dd", f"if={device}", "of=/dev/null", f"bs={SECTOR_SIZE}", "count=1",
                 "iflag=direct"], stderr=subprocess.DEVNULL)
        time.sleep(PROBE_TIMEOUT_SECONDS)
        self._probes = {path: probe for path, probe in self._probes.items() if probe.poll() is None}
        # Both signs are needed: a loss of etcd hides a volume that still works.
        for mapping in self.list_mappings():
            if mapping not in mappings or mapping["device"] not in self._probes:
                continue
            try:
                self.refresh_mapping(mapping)
            except CsiError as error:
                logging.warning("the I/O of %s waits: %s", mapping["device"], error)
                if error.code in LOST_VOLUME_CODES and mapping in self.list_mappings():
                    self._run_walbd("unmap", mapping["name"], "--force")

    def _run_walbd(self, *arguments: str) -> Any:
        result = subprocess.run([*self._command, *arguments, "--json"], capture_output=True,
                                text=True, stdin=subprocess.DEVNULL)
        if result.returncode == 0:
            return json.loads(result.stdout)
        try:
            document = json.loads(result.stderr.splitlines()[-1])
        except (IndexError, ValueError):
            raise CsiError(StatusCode.UNKNOWN, f"walbd has crashed: {result.stderr}") from None
        raise convert_error(document)
