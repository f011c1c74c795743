"""CSI's controller service, on the REST API. It keeps no state.

A volume's id is its name, a snapshot's is VOLUME/SNAPSHOT, and a node's is its gateway's name.
"""

import hashlib
import secrets
from collections.abc import Iterable, Mapping

from grpc import StatusCode

from .api_client import ApiClient
from .common import (ATTACHMENT_PREFIX, FILE_SYSTEM_TYPES, NAME_PATTERN, CsiError, Json,
                     VolumeLocks, ignore_errors, require_fields, require_name)
from .messages import AccessMode, ControllerFeature, Message

BLOCK_SIZE = 4096
DEFAULT_SIZE = 1 << 30
MAX_NAME_LENGTH = 60  # A snapshot's id has two names, and at most 128 characters.
CLONE_SNAPSHOT_PREFIX = "csi-clone-"  # It exists while a volume is copied from another.
MAX_ANCESTOR_COUNT = 4  # The snapshots of a volume that has as many cannot be cloned.
SOURCE_LABEL = "csi.walbd/source"
MIGRATABLE_LABEL = "csi.walbd/migratable"
LIMIT_PARAMETERS = ("iops", "iops_burst", "bandwidth_bytes", "bandwidth_burst_bytes")
FLAG_PARAMETERS = ("migratable", "flatten")
LABEL_PARAMETERS = {"csi.storage.k8s.io/pvc/name": "csi.walbd/claim",
                    "csi.storage.k8s.io/pvc/namespace": "csi.walbd/namespace"}
READ_ONLY_MODES = (AccessMode.SINGLE_NODE_READER_ONLY, AccessMode.MULTI_NODE_READER_ONLY)


def make_name(csi_name: str) -> str:
    if NAME_PATTERN.fullmatch(csi_name) and len(csi_name) <= MAX_NAME_LENGTH:
        return csi_name
    return "csi-" + hashlib.sha256(csi_name.encode()).hexdigest()[:40]


def get_volume_path(volume_id: str) -> str:
    return "/volumes/" + require_name("volume", volume_id)


def get_snapshot_path(snapshot_id: str) -> str:
    volume_id, _, name = snapshot_id.partition("/")
    return f"{get_volume_path(volume_id)}/snapshots/{require_name('snapshot', name)}"


def choose_size(capacity: Message, min_bytes: int = 0) -> int:
    size = max(capacity.required_bytes, min_bytes)
    if size <= 0:
        size = min(DEFAULT_SIZE, capacity.limit_bytes // BLOCK_SIZE * BLOCK_SIZE or DEFAULT_SIZE)
    size += -size % BLOCK_SIZE
    if size <= 0 or 0 < capacity.limit_bytes < size:
        raise CsiError(StatusCode.OUT_OF_RANGE,
                       f"the size {size} exceeds limit_bytes {capacity.limit_bytes}")
    return size


def parse_parameters(parameters: Mapping[str, str]) -> Json:
    """Returns the fields of a new volume for the parameters of a StorageClass."""
    fields: Json = {"labels": {}, "limits": {}}
    for key, value in parameters.items():
        if key in LIMIT_PARAMETERS and value.isdecimal():
            fields["limits"][key] = int(value)
        elif key == "device_class":
            fields[key] = value
        elif key in LABEL_PARAMETERS:
            fields["labels"][LABEL_PARAMETERS[key]] = value
        elif not (key in FLAG_PARAMETERS and value in ("true", "false")
                  or key.startswith("csi.storage.k8s.io/")):
            raise CsiError(StatusCode.INVALID_ARGUMENT,
                           f"the parameter {key}={value!r} is unknown or invalid")
    if parameters.get("migratable") == "true":
        fields["labels"][MIGRATABLE_LABEL] = "true"
    return fields


def check_capabilities(capabilities: Iterable[Message], volume: Json) -> None:
    for capability in capabilities:
        mode = capability.access_mode.type
        if mode not in list(AccessMode):
            problem = f"the access mode {mode} is not supported"
        elif capability.HasField("block") == capability.HasField("mount"):
            problem = "a capability needs either block or mount"
        elif capability.mount.fs_type not in ("", *FILE_SYSTEM_TYPES):
            problem = f"fs_type must be one of {', '.join(FILE_SYSTEM_TYPES)}"
        elif mode == AccessMode.MULTI_NODE_MULTI_WRITER and not (
                capability.HasField("block") and MIGRATABLE_LABEL in volume["labels"]):
            problem = ("a volume has one writer; ReadWriteMany is only for the migration of VMs, "
                       'with volumeMode Block and the parameter migratable: "true"')
        else:
            continue
        raise CsiError(StatusCode.INVALID_ARGUMENT, problem)


class ControllerService:
    def __init__(self, api: ApiClient) -> None:
        self._api = api
        self._locks = VolumeLocks()

    def controller_get_capabilities(self, _request: Message) -> Json:
        return {"capabilities": [{"service": {"type": feature}} for feature in ControllerFeature]}

    def create_volume(self, request: Message) -> Json:
        require_fields(request, "name", "volume_capabilities")
        name = make_name(request.name)
        source, capacity = request.volume_content_source, request.capacity_range
        fields = parse_parameters(request.parameters)
        check_capabilities(request.volume_capabilities, fields)
        snapshot_id = source.snapshot.id
        if source.HasField("volume"):
            snapshot_id = f"{source.volume.id}/{CLONE_SNAPSHOT_PREFIX}{name}"
        snapshot_path = get_snapshot_path(snapshot_id) if source.ListFields() else None
        if snapshot_path:
            fields["labels"][SOURCE_LABEL] = snapshot_id
        with self._locks.hold(name):
            volume = self._find_volume(name) or {}
            if source.HasField("volume") and (not volume or volume["state"] == "creating"):
                volume = self._clone_volume(name, snapshot_id, capacity, fields, is_new=not volume)
            elif not volume or volume["state"] == "creating":
                volume = self._put_volume(name, snapshot_id, capacity, fields)
            self._check_existing_volume(volume, capacity, fields)
            if (source.HasField("volume") or request.parameters.get("flatten") == "true"
                    or not volume["snapshot_names"] and self._has_max_depth(volume)):
                self._flatten_new_volume(name)
            if snapshot_path and source.HasField("volume"):
                self._api.call("DELETE", snapshot_path)
        return {"volume": {"volume_id": name, "capacity_bytes": volume["size_bytes"],
                           "content_source": source if snapshot_path else None}}

    def delete_volume(self, request: Message) -> Json:
        require_fields(request, "volume_id")
        if not NAME_PATTERN.fullmatch(request.volume_id):
            return {}
        path = get_volume_path(request.volume_id)
        with self._locks.hold(request.volume_id):
            volume = self._find_volume(request.volume_id) or {"snapshot_names": [], "labels": {}}
            names = [name for name in volume["snapshot_names"]
                     if not name.startswith(CLONE_SNAPSHOT_PREFIX)]
            if names:  # Kubernetes expects them to outlive their volume.
                raise CsiError(StatusCode.FAILED_PRECONDITION,
                               f"deleting {request.volume_id} would delete its snapshots {names}")
            self._api.call("DELETE", path)
            source_id = volume["labels"].get(SOURCE_LABEL, "")
            if source_id.endswith(f"/{CLONE_SNAPSHOT_PREFIX}{request.volume_id}"):
                self._delete_clone_snapshot(source_id)  # The creation may not have finished.
        return {}

    def validate_volume_capabilities(self, request: Message) -> Json:
        require_fields(request, "volume_id", "volume_capabilities")
        volume = self._api.call("GET", get_volume_path(request.volume_id))
        try:
            check_capabilities(request.volume_capabilities, volume)
        except CsiError as error:
            return {"message": str(error)}
        return {"confirmed": {"volume_capabilities": request.volume_capabilities}}

    def controller_publish_volume(self, request: Message) -> Json:
        require_fields(request, "volume_id", "node_id", "volume_capability")
        path = get_volume_path(request.volume_id)
        mode = request.volume_capability.access_mode.type
        fields = {"gateway": require_name("node", request.node_id),
                  "read_only": request.readonly or mode in READ_ONLY_MODES}
        with self._locks.hold(request.volume_id):
            check_capabilities([request.volume_capability], self._api.call("GET", path))
            attachments = self._list_attachments(path)
            own = next((entry for entry in attachments if entry["gateway"] == request.node_id),
                       None)
            others = [entry for entry in attachments if entry is not own]
            if own and own["read_only"] != fields["read_only"]:
                raise CsiError(StatusCode.ALREADY_EXISTS,
                               f"{request.node_id} has it with read_only={own['read_only']}")
            if not own and mode == AccessMode.MULTI_NODE_MULTI_WRITER and others:
                if len(others) > 1:
                    raise CsiError(StatusCode.FAILED_PRECONDITION,
                                   f"{request.volume_id} is already migrating between two nodes")
                fields["predecessor"] = others[0]["name"]
            # The node may still have a fenced device, which must not match the new name.
            name = own["name"] if own else ATTACHMENT_PREFIX + secrets.token_hex(8)
            if own:
                self._api.call("PUT", f"{path}/grants/{request.node_id}")
            else:
                self._api.call("PUT", f"{path}/attachments/{name}", fields)
        return {"publish_context": {"attachment": name,
                                    "read_only": str(fields["read_only"]).lower()}}

    def controller_unpublish_volume(self, request: Message) -> Json:
        """Returns only when the node can no longer write, even if it is dead or cut off."""
        require_fields(request, "volume_id")
        if not NAME_PATTERN.fullmatch(request.volume_id):
            return {}
        path = get_volume_path(request.volume_id)
        with self._locks.hold(request.volume_id):
            volume = self._find_volume(request.volume_id)
            if volume is None:
                # It fails while a loss of etcd could hide the volume.
                self._api.call("DELETE", f"{path}/attachments/{ATTACHMENT_PREFIX}absent")
                return {}
            for attachment in self._list_attachments(path):
                if request.node_id in ("", attachment["gateway"]):
                    self._api.call("DELETE", f"{path}/attachments/{attachment['name']}")
            for gateway in volume["granted_gateways"]:
                if request.node_id in ("", gateway):
                    # Another client of that gateway keeps the grant.
                    with ignore_errors(StatusCode.FAILED_PRECONDITION):
                        self._api.call("DELETE", f"{path}/grants/{gateway}")
        return {}

    def controller_expand_volume(self, request: Message) -> Json:
        require_fields(request, "volume_id", "capacity_range")
        path = get_volume_path(request.volume_id)
        with self._locks.hold(request.volume_id):
            size = choose_size(request.capacity_range, self._api.call("GET", path)["size_bytes"])
            self._api.call("PATCH", path, {"size_bytes": size})
        return {"capacity_bytes": size, "node_expansion_required": True}

    def create_snapshot(self, request: Message) -> Json:
        require_fields(request, "name", "source_volume_id")
        name, volume_id = make_name(request.name), request.source_volume_id
        snapshot_id = f"{volume_id}/{name}"
        with self._locks.hold(volume_id), self._locks.hold(f"snapshot {name}"):
            # CSI's names are unique among all volumes.
            for volume in self._api.call("GET", f"/volumes?snapshot_name={name}")["volumes"]:
                if volume["name"] != volume_id:
                    raise CsiError(StatusCode.ALREADY_EXISTS,
                                   f"{name} is a snapshot of {volume['name']}")
            self._make_clonable(volume_id, name)
            snapshot = self._api.call("PUT", get_snapshot_path(snapshot_id))
        return {"snapshot": {"snapshot_id": snapshot_id, "source_volume_id": volume_id,
                             "size_bytes": snapshot["size_bytes"],
                             "creation_time": {"seconds": snapshot["unix_time_s"]},
                             "ready_to_use": snapshot["ready"]}}

    def delete_snapshot(self, request: Message) -> Json:
        require_fields(request, "snapshot_id")
        with ignore_errors(StatusCode.NOT_FOUND):
            self._api.call("DELETE", get_snapshot_path(request.snapshot_id))
        return {}

    def _put_volume(self, name: str, snapshot_id: str, capacity: Message, fields: Json) -> Json:
        min_bytes = 0
        if snapshot_id:
            min_bytes = self._api.call("GET", get_snapshot_path(snapshot_id))["size_bytes"]
            fields["source"] = dict(zip(("volume", "snapshot"), snapshot_id.split("/")))
        fields["size_bytes"] = choose_size(capacity, min_bytes)
        return self._api.call("PUT", get_volume_path(name), fields)

    def _clone_volume(self, name: str, snapshot_id: str, capacity: Message, fields: Json,
                      is_new: bool) -> Json:
        """`snapshot_id` is the temporary snapshot of the source."""
        if is_new:  # The snapshot of an earlier request would have outdated content.
            self._api.call("DELETE", get_snapshot_path(snapshot_id))
        self._make_clonable(*snapshot_id.split("/"))
        try:
            self._api.call("PUT", get_snapshot_path(snapshot_id))
            return self._put_volume(name, snapshot_id, capacity, fields)
        except CsiError as error:
            if error.code != StatusCode.UNAVAILABLE:  # The caller does not repeat the request.
                self._delete_clone_snapshot(snapshot_id)
            raise

    def _delete_clone_snapshot(self, snapshot_id: str) -> None:
        """Keeps a snapshot that has a clone."""
        with ignore_errors(StatusCode.NOT_FOUND, StatusCode.FAILED_PRECONDITION):
            self._api.call("DELETE", get_snapshot_path(snapshot_id))

    def _flatten_new_volume(self, name: str) -> None:
        try:
            self._api.call("POST", get_volume_path(name) + "/flatten")
        except CsiError as error:  # After any other code, the caller would forget the volume.
            raise CsiError(StatusCode.UNAVAILABLE, str(error)) from None

    def _has_max_depth(self, volume: Json) -> bool:
        for _ in range(MAX_ANCESTOR_COUNT - 1):
            if not volume["parent"]:
                return False
            volume = self._api.call("GET", get_volume_path(volume["parent"]["volume"]))
        return volume["parent"] is not None

    def _make_clonable(self, volume_id: str, snapshot_name: str) -> None:
        """Fails if a new snapshot could never be restored, because older ones prevent a flatten."""
        volume = self._api.call("GET", get_volume_path(volume_id))
        if snapshot_name not in volume["snapshot_names"] and self._has_max_depth(volume):
            self._api.call("POST", get_volume_path(volume_id) + "/flatten")

    def _find_volume(self, name: str) -> Json | None:
        with ignore_errors(StatusCode.NOT_FOUND):
            return self._api.call("GET", get_volume_path(name))
        return None

    def _list_attachments(self, volume_path: str) -> list[Json]:
        attachments = self._api.call("GET", volume_path + "/attachments")["attachments"]
        return [entry for entry in attachments if entry["name"].startswith(ATTACHMENT_PREFIX)]

    @staticmethod
    def _check_existing_volume(volume: Json, capacity: Message, fields: Json) -> None:
        size = volume["size_bytes"]
        if (volume["state"] != "active" or size < capacity.required_bytes
                or 0 < capacity.limit_bytes < size
                or volume["labels"].get(SOURCE_LABEL) != fields["labels"].get(SOURCE_LABEL)
                or not fields["labels"].items() <= volume["labels"].items()
                or not fields["limits"].items() <= volume["limits"].items()
                or fields.get("device_class", volume["device_class"]) != volume["device_class"]):
            raise CsiError(StatusCode.ALREADY_EXISTS,
                           f"{volume['name']} exists with another size, source or parameters")
