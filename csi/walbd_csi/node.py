"""CSI's node service. The kernel's devices and mounts are its only state."""

import logging
import os
import stat
from pathlib import Path

from grpc import StatusCode

from .common import (FILE_SYSTEM_TYPES, CsiError, Json, VolumeLocks, ignore_errors, require_fields,
                     require_name)
from .devices import SECTOR_SIZE, Devices, hold_device
from .file_systems import (Mount, find_mount, format_if_blank, grow_file_system, is_bind_mounted,
                           mount_device, run_program, unmount)
from .messages import BYTES_UNIT, INODES_UNIT, Message, NodeFeature
from .stacked_devices import (create_overlay, ensure_guard, get_overlay_path, grow_guards,
                              remove_overlay, remove_stacked_devices)


def is_mounted_from(mount: Mount | None, device: str) -> bool:
    return mount is not None and mount.source in (device, get_overlay_path(device))


def mount_overlay(device: str, path: Path, file_system_type: str, options: list[str]) -> None:
    try:
        mount_device(create_overlay(device, path.parent), path, file_system_type, options)
    except CsiError:
        remove_overlay(device)  # No NodeUnstageVolume follows a failed staging.
        raise


def stage_file_system(mapping: Json, path: Path, file_system_type: str, options: list[str]) -> None:
    device = mapping["device"]
    if mount := find_mount(path):
        if not is_mounted_from(mount, device) or mount.file_system_type != file_system_type:
            raise CsiError(StatusCode.ALREADY_EXISTS,
                           f"{path} has {mount.source} mounted as {mount.file_system_type}")
    elif not mapping["read_only"]:
        format_if_blank(device, file_system_type)
        mount_device(device, path, file_system_type, options)
    else:
        try:
            mount_device(device, path, file_system_type, [*options, "ro"])
        except CsiError as error:
            # A copy of a mounted file system lacks synced data until its journal is replayed.
            logging.info("%s is mounted through an overlay, because %s", device, error)
            mount_overlay(device, path, file_system_type, [*options, "ro"])
    grow_file_system(device)  # A clone may be larger than its source.


def publish_raw_device(mapping: Json, target: Path, is_read_only: bool) -> None:
    guard = ensure_guard(mapping["device"], SECTOR_SIZE)
    # The flag of a read-only mount does not apply to a device.
    source = guard if is_read_only and not mapping["read_only"] else mapping["device"]
    if find_mount(target) and target.stat().st_rdev == os.stat(source).st_rdev:
        return
    # The guard has its own page cache, which no write to the device invalidates.
    if (is_bind_mounted(mapping["device"], ignores_read_only=True) if source == guard
            else is_bind_mounted(guard)):
        raise CsiError(StatusCode.FAILED_PRECONDITION,
                       f"raw volume {mapping['name']} is published on this node with readonly="
                       f"{str(not is_read_only).lower()}, and a read-only target would not see the "
                       "writes to a writable one; give all its pods the same readOnly")
    unmount(target)
    target.touch()
    run_program("mount", "--bind", source, target)


def publish_file_system(mapping: Json, staging_path: Path, target: Path) -> None:
    # Otherwise the pod would write to the node's own disk.
    if not is_mounted_from(find_mount(staging_path), mapping["device"]):
        raise CsiError(StatusCode.FAILED_PRECONDITION, f"{mapping['name']} is not staged")
    mount = find_mount(target)
    if mount and not is_mounted_from(mount, mapping["device"]):
        raise CsiError(StatusCode.ALREADY_EXISTS, f"{target} has {mount.source} mounted")
    if not mount:
        target.mkdir(exist_ok=True)
        run_program("mount", "--bind", staging_path, target)


class NodeService:
    def __init__(self, gateway_name: str, devices: Devices) -> None:
        self._gateway_name = gateway_name
        self._devices = devices
        self._locks = VolumeLocks()

    def node_get_capabilities(self, _request: Message) -> Json:
        return {"capabilities": [{"service": {"type": feature}} for feature in NodeFeature]}

    def node_get_info(self, _request: Message) -> Json:
        return {"node_id": self._gateway_name}

    def node_stage_volume(self, request: Message) -> Json:
        require_fields(request, "volume_id", "staging_target_path", "volume_capability",
                       "publish_context")
        name, path = require_name("volume", request.volume_id), Path(request.staging_target_path)
        is_read_only = request.publish_context.get("read_only") == "true"
        settings = request.volume_capability.mount
        file_system_type = settings.fs_type or FILE_SYSTEM_TYPES[0]
        if file_system_type not in FILE_SYSTEM_TYPES:
            raise CsiError(StatusCode.INVALID_ARGUMENT, f"unknown fs_type {file_system_type}")
        with self._locks.hold(name):
            attachment = request.publish_context.get("attachment", "")
            mapping = {"name": name, "attachment": attachment, "read_only": is_read_only,
                       **self._devices.map_volume(name, attachment, is_read_only)}
            if not request.volume_capability.HasField("block"):
                with hold_device(mapping):
                    stage_file_system(mapping, path, file_system_type, list(settings.mount_flags))
        return {}

    def node_unstage_volume(self, request: Message) -> Json:
        require_fields(request, "volume_id", "path")
        with self._locks.hold(request.volume_id):
            unmount(Path(request.path))
            if mapping := self._devices.find_mapping(request.volume_id):
                # A fenced device may be gone by now.
                with ignore_errors(StatusCode.FAILED_PRECONDITION), hold_device(mapping) as device:
                    remove_stacked_devices(device)
                self._devices.unmap_volume(mapping)
        return {}

    def node_publish_volume(self, request: Message) -> Json:
        require_fields(request, "volume_id", "target_path", "volume_capability",
                       "staging_target_path")
        target = Path(request.target_path)
        with self._locks.hold(request.volume_id):
            mapping = self._devices.find_mapping(request.volume_id)
            if not mapping:
                raise CsiError(StatusCode.FAILED_PRECONDITION, f"{request.volume_id} is not staged")
            target.parent.mkdir(parents=True, exist_ok=True)
            with hold_device(mapping):
                if request.volume_capability.HasField("block"):
                    publish_raw_device(mapping, target, request.readonly)
                else:
                    publish_file_system(mapping, Path(request.staging_target_path), target)
            if request.readonly:
                run_program("mount", "-o", "remount,bind,ro", target)
        return {}

    def node_unpublish_volume(self, request: Message) -> Json:
        require_fields(request, "volume_id", "path")
        target = Path(request.path)
        with self._locks.hold(request.volume_id):
            unmount(target)
            target.rmdir() if target.is_dir() else target.unlink(missing_ok=True)
        return {}

    def node_expand_volume(self, request: Message) -> Json:
        require_fields(request, "volume_id", "volume_path")
        with self._locks.hold(request.volume_id):
            mapping = self._get_mapping(request.volume_id, request.volume_path)
            size = self._devices.refresh_mapping(mapping)["size_bytes"]
            if size < request.capacity_range.required_bytes:
                raise CsiError(StatusCode.OUT_OF_RANGE, f"the volume has only {size} bytes")
            with hold_device(mapping) as device:
                grow_guards(device)
                grow_file_system(device)
        return {"capacity_bytes": size}

    def node_get_volume_stats(self, request: Message) -> Json:
        require_fields(request, "volume_id", "path")
        mapping = self._get_mapping(request.volume_id, request.path)
        if not find_mount(Path(request.path)):
            raise CsiError(StatusCode.NOT_FOUND, f"nothing is mounted at {request.path}")
        if stat.S_ISBLK(os.stat(request.path).st_mode):
            return {"usage": [{"unit": BYTES_UNIT, "total": mapping["size_bytes"]}]}
        usage = os.statvfs(request.path)
        return {"usage": [
            {"unit": BYTES_UNIT, "total": usage.f_blocks * usage.f_frsize,
             "available": usage.f_bavail * usage.f_frsize,
             "used": (usage.f_blocks - usage.f_bfree) * usage.f_frsize},
            {"unit": INODES_UNIT, "total": usage.f_files, "available": usage.f_favail,
             "used": usage.f_files - usage.f_ffree}]}

    def _get_mapping(self, name: str, path: str) -> Json:
        mapping = self._devices.find_mapping(name)
        if not mapping or not os.path.lexists(path):
            raise CsiError(StatusCode.NOT_FOUND, f"volume {name} is not at {path}")
        return mapping
