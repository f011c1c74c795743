"""The block devices of this node, through `walbd volume map`."""

import contextlib
import errno
import json
import logging
import os
import re
import subprocess
import threading
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from grpc import StatusCode

from .common import ATTACHMENT_PREFIX, CsiError, Json, convert_error
from .file_systems import is_bind_mounted
from .stacked_devices import SYSFS_DIRECTORY, ensure_guard, read_attribute

SECTOR_SIZE = 4096
PROBE_TIMEOUT_SECONDS = 5
PROBE_INTERVAL_SECONDS = 10


@contextlib.contextmanager
def hold_device(mapping: Json) -> Iterator[str]:
    """Yields the path of the mapping's device, which leads to no other volume until the exit."""
    device = mapping["device"]
    # `open` would seek, which waits behind a buffered request to a stalled device.
    descriptor = os.open(device, os.O_RDONLY)
    try:
        export_name = read_attribute(SYSFS_DIRECTORY / Path(device).name / "backend")
        if not {mapping["name"], mapping["attachment"]} <= set(re.split(r"[^\w.-]", export_name)):
            raise CsiError(StatusCode.FAILED_PRECONDITION,
                           f"{device} no longer has volume {mapping['name']}")
        yield device
    finally:
        os.close(descriptor)


def is_claimed(device: str) -> bool:
    """Returns whether `device` is mounted or has an exclusive opener."""
    try:
        os.close(os.open(device, os.O_RDONLY | os.O_EXCL))
    except OSError as error:
        return error.errno == errno.EBUSY
    return False


def restore_guard(mapping: Json) -> None:
    """The driver of release 0.4 published raw volumes without one."""
    try:
        with hold_device(mapping) as device:
            if is_bind_mounted(device):
                ensure_guard(device, SECTOR_SIZE)
    except (CsiError, OSError) as error:
        logging.warning("%s has no guard: %s", mapping["device"], error)


class Devices:
    def __init__(self, executable: str, config_path: Path) -> None:
        self._command = [executable, "--config", str(config_path), "volume"]
        self._probes: dict[str, subprocess.Popen[bytes]] = {}  # By device path.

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

    def unmap_volume(self, mapping: Json) -> None:
        name, device = mapping["name"], mapping["device"]
        try:
            self._run_walbd("unmap", name)
        except CsiError as error:
            # `unmap` has flushed an unclaimed device, which a stalled probe keeps open.
            is_held_by_probe = (error.code == StatusCode.FAILED_PRECONDITION
                                and self._is_probing(device) and not is_claimed(device))
            # A device that has lost its volume cannot be flushed.
            if error.code != StatusCode.INTERNAL and not is_held_by_probe:
                raise
            logging.warning("%s", error)
            self._run_walbd("unmap", name, "--force")

    def monitor_devices(self) -> None:
        """Fails the I/O of fenced devices, whose pods and mounts could never end otherwise."""
        for mapping in self.list_mappings():  # The keepers have died with the previous container.
            # It may wait for the device's I/O, which needs a keeper.
            threading.Thread(target=restore_guard, args=(mapping,), daemon=True).start()
            try:
                self.refresh_mapping(mapping)
            except (CsiError, OSError) as error:
                logging.warning("%s: %s", mapping["device"], error)
        while True:
            time.sleep(PROBE_INTERVAL_SECONDS - PROBE_TIMEOUT_SECONDS)
            try:
                self._repair_stalled_devices()
            except (CsiError, OSError) as error:
                logging.warning("cannot check the devices: %s", error)

    def _is_probing(self, device: str) -> bool:
        probe = self._probes.get(device)
        return probe is not None and probe.poll() is None

    def _repair_stalled_devices(self) -> None:
        mappings = self.list_mappings()
        for device in {mapping["device"] for mapping in mappings} - self._probes.keys():
            self._probes[device] = subprocess.Popen(
                ["dd", f"if={device}", "of=/dev/null", f"bs={SECTOR_SIZE}", "count=1",
                 "iflag=direct"], stderr=subprocess.DEVNULL)
        time.sleep(PROBE_TIMEOUT_SECONDS)
        self._probes = {path: probe for path, probe in self._probes.items() if probe.poll() is None}
        for mapping in self.list_mappings():
            if mapping not in mappings or mapping["device"] not in self._probes:
                continue
            try:
                self.refresh_mapping(mapping)
            except CsiError as error:
                logging.warning("the I/O of %s waits: %s", mapping["device"], error)
                try:
                    self._run_walbd("unmap", mapping["name"], "--force", "--if-fenced")
                    logging.warning("%s is fenced, so its I/O fails", mapping["device"])
                except CsiError as refusal:
                    logging.warning("%s is kept: %s", mapping["device"], refusal)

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
