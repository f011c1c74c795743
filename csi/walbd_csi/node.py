"""CSI's node service. The kernel's devices and mounts are its only state."""

import os
import stat
from pathlib import Path

from grpc import StatusCode

from .common import FILE_SYSTEM_TYPES, CsiError, Json, VolumeLocks, require_fields, require_name
from .devices import Devices
from .file_systems import (find_mount, format_if_blank, grow_file_system, mount_device, run_program,
                           unmount)
from .messages import BYTES_UNIT, INODES_UNIT, Message, NodeFeature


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
            device = self._devices.map_volume(name, request.publish_context.get("attachment", ""),
                                              is_read_only)["device"]
            if request.volume_capability.HasField("block"):
                return {}
            mount = find_mount(path)
            if mount and (mount.source, mount.file_system_type) != (device, file_system_type):
                raise CsiError(StatusCode.ALREADY_EXISTS,
                               f"{path} has {mount.source} mounted as {mount.file_system_type}")
            if not mount and not is_read_only:
                format_if_blank(device, file_system_type)
            if not mount:
                mount_device(device, path, file_system_type,
                             [*settings.mount_flags, *(["ro"] if is_read_only else [])])
            grow_file_system(device)  # A clone may be larger than its source.
        return {}

    def node_unstage_volume(self, request: Message) -> Json:
        require_fields(request, "volume_id", "path")
        with self._locks.hold(request.volume_id):
            unmount(Path(request.path))
            if self._devices.find_mapping(request.volume_id):
                self._devices.unmap_volume(request.volume_id)
        return {}

    def node_publish_volume(self, request: Message) -> Json:
        require_fields(request, "volume_id", "target_path", "volume_capability",
                       "staging_target_path")
        target = Path(request.target_path)
        is_block = request.volume_capability.HasField("block")
        with self._locks.hold(request.volume_id):
            mapping = self._devices.find_mapping(request.volume_id)
            staged = find_mount(Path(request.staging_target_path))
            # Otherwise the pod would write to the node's own disk.
            if not mapping or not (is_block or staged and staged.source == mapping["device"]):
                raise CsiError(StatusCode.FAILED_PRECONDITION, f"{request.volume_id} is not staged")
            if not find_mount(target):
                target.parent.mkdir(parents=True, exist_ok=True)
                target.touch() if is_block else target.mkdir(exist_ok=True)
                run_program("mount", "--bind",
                            mapping["device"] if is_block else request.staging_target_path, target)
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
            grow_file_system(mapping["device"])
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
