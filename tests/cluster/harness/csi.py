"""Calls the CSI driver, as Kubernetes would."""

import sys
from pathlib import Path
from typing import Any, Callable

import grpc

from .cluster import Json
from .processes import TIMEOUT_SECONDS

DRIVER_DIRECTORY = Path(__file__).parents[3] / "csi"
sys.path.append(str(DRIVER_DIRECTORY))

from walbd_csi.messages import CLASSES, SERVICES, AccessMode  # type: ignore[import] # noqa: E402

FILE_SYSTEM: Json = {"mount": {}, "access_mode": {"type": AccessMode.SINGLE_NODE_WRITER}}
BLOCK: Json = {"block": {}, "access_mode": {"type": AccessMode.SINGLE_NODE_WRITER}}
MIGRATABLE_BLOCK: Json = {"block": {}, "access_mode": {"type": AccessMode.MULTI_NODE_MULTI_WRITER}}

_PACKAGES = Path("/usr/lib/python3/dist-packages")
# What the driver needs in a guest.
GUEST_PROGRAMS = ["python3", "blkid", "mkfs.ext4", "resize2fs", "mount", "umount", "dd", "losetup",
                  "dmsetup",
                  *map(str, [*(_PACKAGES / "grpc").rglob("*.so"),
                             *(_PACKAGES / "google/protobuf").rglob("*.so"),
                             *Path("/usr/lib/python3.11/lib-dynload").glob("*.so")])]
GUEST_PATHS = ["/usr/lib/python3.11", str(DRIVER_DIRECTORY),
               *(str(_PACKAGES / name) for name in ("grpc", "google", "six.py"))]


class CsiClient:
    def __init__(self, target: str) -> None:
        self._channel = grpc.insecure_channel(target, [("grpc.enable_http_proxy", 0)])

    def call(self, method: str, **fields: Any) -> Any:
        service = next(name for name, methods in SERVICES.items() if method in methods)
        request_class, response_class = (CLASSES[name] for name in SERVICES[service][method])
        stub = self._channel.unary_unary(f"/csi.v1.{service}/{method}",
                                         request_class.SerializeToString, response_class.FromString)
        return stub(request_class(**fields), timeout=TIMEOUT_SECONDS, wait_for_ready=True)

    def call_twice(self, method: str, **fields: Any) -> Any:
        response = self.call(method, **fields)
        assert self.call(method, **fields) == response
        return response

    def get_failure(self, method: str, **fields: Any) -> str:
        """Returns the name of the status code."""
        return get_status_name(lambda: self.call(method, **fields))

    def create_volume(self, name: str, size: int, capability: Json = FILE_SYSTEM,
                      **fields: Any) -> Any:
        return self.call_twice("CreateVolume", name=name, capacity_range={"required_bytes": size},
                               volume_capabilities=[capability], **fields).volume

    def publish_volume(self, name: str, node: str,
                       capability: Json = FILE_SYSTEM) -> dict[str, str]:
        return dict(self.call_twice("ControllerPublishVolume", volume_id=name, node_id=node,
                                    volume_capability=capability).publish_context)


def get_status_name(call: Callable[[], object]) -> str:
    try:
        call()
    except grpc.RpcError as error:
        return str(error.code().name)
    return "OK"
