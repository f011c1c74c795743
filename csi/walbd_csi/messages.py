"""The messages of the Container Storage Interface, version 1, that the driver uses.

Only a field's number and wire type must match the specification. So a field that the driver ignores
is absent, an enumeration is an integer, and messages of one shape share a type.
"""

from enum import IntEnum
from typing import Any

from google.protobuf import descriptor_pb2, descriptor_pool, message_factory

Message = Any  # The classes are built at run time.

# Each field is (number, type). "[]" marks a repeated field, and "map" is one of strings.
_SCHEMA: dict[str, dict[str, tuple[int, str]]] = {
    "Empty": {},
    "Type": {"type": (1, "int32")},
    "Timestamp": {"seconds": (1, "int64")},
    "Capacity": {"required_bytes": (1, "int64"), "limit_bytes": (2, "int64")},
    "Mount": {"fs_type": (1, "string"), "mount_flags": (2, "string[]")},
    "Capability": {"block": (1, "Empty"), "mount": (2, "Mount"), "access_mode": (3, "Type")},
    "Reference": {"id": (1, "string")},
    "Source": {"snapshot": (1, "Reference"), "volume": (2, "Reference")},
    "Volume": {"capacity_bytes": (1, "int64"), "volume_id": (2, "string"),
               "content_source": (4, "Source")},
    "Snapshot": {"size_bytes": (1, "int64"), "snapshot_id": (2, "string"),
                 "source_volume_id": (3, "string"), "creation_time": (4, "Timestamp"),
                 "ready_to_use": (5, "bool")},
    "Usage": {"available": (1, "int64"), "total": (2, "int64"), "used": (3, "int64"),
              "unit": (4, "int32")},
    "Confirmation": {"volume_capabilities": (2, "Capability[]")},
    "Feature": {"service": (1, "Type"), "volume_expansion": (2, "Type")},

    "PluginInfo": {"name": (1, "string"), "vendor_version": (2, "string")},
    "Features": {"capabilities": (1, "Feature[]")},
    "CreateVolumeRequest": {
        "name": (1, "string"), "capacity_range": (2, "Capacity"),
        "volume_capabilities": (3, "Capability[]"), "parameters": (4, "map"),
        "volume_content_source": (6, "Source")},
    "CreateVolumeResponse": {"volume": (1, "Volume")},
    "DeleteVolumeRequest": {"volume_id": (1, "string")},
    "ControllerPublishVolumeRequest": {
        "volume_id": (1, "string"), "node_id": (2, "string"),
        "volume_capability": (3, "Capability"), "readonly": (4, "bool")},
    "ControllerPublishVolumeResponse": {"publish_context": (1, "map")},
    "ControllerUnpublishVolumeRequest": {"volume_id": (1, "string"), "node_id": (2, "string")},
    "ValidateVolumeCapabilitiesRequest": {
        "volume_id": (1, "string"), "volume_capabilities": (3, "Capability[]")},
    "ValidateVolumeCapabilitiesResponse": {
        "confirmed": (1, "Confirmation"), "message": (2, "string")},
    "CreateSnapshotRequest": {"source_volume_id": (1, "string"), "name": (2, "string")},
    "CreateSnapshotResponse": {"snapshot": (1, "Snapshot")},
    "DeleteSnapshotRequest": {"snapshot_id": (1, "string")},
    "ControllerExpandVolumeRequest": {
        "volume_id": (1, "string"), "capacity_range": (2, "Capacity")},
    "ControllerExpandVolumeResponse": {
        "capacity_bytes": (1, "int64"), "node_expansion_required": (2, "bool")},

    "NodeInfo": {"node_id": (1, "string")},
    "NodeStageVolumeRequest": {
        "volume_id": (1, "string"), "publish_context": (2, "map"),
        "staging_target_path": (3, "string"), "volume_capability": (4, "Capability")},
    "NodePublishVolumeRequest": {
        "volume_id": (1, "string"), "staging_target_path": (3, "string"),
        "target_path": (4, "string"), "volume_capability": (5, "Capability"),
        "readonly": (6, "bool")},
    "VolumePathRequest": {"volume_id": (1, "string"), "path": (2, "string")},
    "NodeGetVolumeStatsResponse": {"usage": (1, "Usage[]")},
    "NodeExpandVolumeRequest": {
        "volume_id": (1, "string"), "volume_path": (2, "string"),
        "capacity_range": (3, "Capacity")},
    "NodeExpandVolumeResponse": {"capacity_bytes": (1, "int64")},
}

# Maps a service's methods to the types of their request and their response.
SERVICES = {
    "Identity": {
        "GetPluginInfo": ("Empty", "PluginInfo"),
        "GetPluginCapabilities": ("Empty", "Features"),
        "Probe": ("Empty", "Empty")},
    "Controller": {
        "ControllerGetCapabilities": ("Empty", "Features"),
        **{method: (f"{method}Request", f"{method}Response") for method in (
            "CreateVolume", "ControllerPublishVolume", "ValidateVolumeCapabilities",
            "CreateSnapshot", "ControllerExpandVolume")},
        **{method: (f"{method}Request", "Empty")
           for method in ("DeleteVolume", "ControllerUnpublishVolume", "DeleteSnapshot")}},
    "Node": {
        "NodeGetCapabilities": ("Empty", "Features"),
        "NodeGetInfo": ("Empty", "NodeInfo"),
        "NodeStageVolume": ("NodeStageVolumeRequest", "Empty"),
        "NodeUnstageVolume": ("VolumePathRequest", "Empty"),
        "NodePublishVolume": ("NodePublishVolumeRequest", "Empty"),
        "NodeUnpublishVolume": ("VolumePathRequest", "Empty"),
        "NodeGetVolumeStats": ("VolumePathRequest", "NodeGetVolumeStatsResponse"),
        "NodeExpandVolume": ("NodeExpandVolumeRequest", "NodeExpandVolumeResponse")},
}


class AccessMode(IntEnum):
    SINGLE_NODE_WRITER = 1
    SINGLE_NODE_READER_ONLY = 2
    MULTI_NODE_READER_ONLY = 3
    MULTI_NODE_MULTI_WRITER = 5


class ControllerFeature(IntEnum):
    CREATE_DELETE_VOLUME = 1
    PUBLISH_UNPUBLISH_VOLUME = 2
    CREATE_DELETE_SNAPSHOT = 5
    CLONE_VOLUME = 7
    PUBLISH_READONLY = 8
    EXPAND_VOLUME = 9


class NodeFeature(IntEnum):
    STAGE_UNSTAGE_VOLUME = 1
    GET_VOLUME_STATS = 2
    EXPAND_VOLUME = 3


CONTROLLER_SERVICE = 1
ONLINE_EXPANSION = 1
BYTES_UNIT, INODES_UNIT = 1, 2


def _add_field(message: Message, name: str, number: int, type_name: str) -> None:
    field = message.field.add(name=name, number=number)
    is_repeated = type_name == "map" or type_name.endswith("[]")
    field.label = field.LABEL_REPEATED if is_repeated else field.LABEL_OPTIONAL
    type_name = type_name.removesuffix("[]")
    if type_name == "map":
        type_name = name.title().replace("_", "") + "Entry"
        entry = message.nested_type.add(name=type_name, options={"map_entry": True})
        _add_field(entry, "key", 1, "string")
        _add_field(entry, "value", 2, "string")
    if type_name[0].isupper():
        field.type, field.type_name = field.TYPE_MESSAGE, type_name
    else:
        field.type = getattr(field, f"TYPE_{type_name.upper()}")


def _build_classes() -> dict[str, Any]:
    file = descriptor_pb2.FileDescriptorProto(name="walbd_csi", syntax="proto3")
    for message_name, fields in _SCHEMA.items():
        message = file.message_type.add(name=message_name)
        for name, (number, type_name) in fields.items():
            _add_field(message, name, number, type_name)
    pool = descriptor_pool.DescriptorPool()
    pool.Add(file)
    factory = message_factory.MessageFactory(pool)
    return {name: factory.GetPrototype(pool.FindMessageTypeByName(name)) for name in _SCHEMA}


CLASSES = _build_classes()
