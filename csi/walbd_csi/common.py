"""What the controller service and the node service share."""

import contextlib
import re
import threading
from collections.abc import Iterator
from typing import Any

from grpc import StatusCode

from .messages import Message

Json = dict[str, Any]

NAME_PATTERN = re.compile(r"[A-Za-z0-9][A-Za-z0-9._-]{0,127}")
ATTACHMENT_PREFIX = "csi-"
FILE_SYSTEM_TYPES = ("ext4", "xfs")  # The first is the default.

_STATUS_CODES = {
    "invalid_argument": StatusCode.INVALID_ARGUMENT,
    "not_found": StatusCode.NOT_FOUND,
    "already_exists": StatusCode.ALREADY_EXISTS,
    "conflict": StatusCode.FAILED_PRECONDITION,
    "unavailable": StatusCode.UNAVAILABLE,
    "timeout": StatusCode.UNAVAILABLE,
    "no_space": StatusCode.RESOURCE_EXHAUSTED,
    "unsupported": StatusCode.FAILED_PRECONDITION,
    "permission_denied": StatusCode.PERMISSION_DENIED,
}


class CsiError(Exception):
    def __init__(self, code: StatusCode, message: str) -> None:
        super().__init__(message)
        self.code = code


def convert_error(document: Json) -> CsiError:
    """`document` is an error of the REST API or of a command."""
    error = document["error"]
    return CsiError(_STATUS_CODES.get(error["code"], StatusCode.INTERNAL), error["message"])


@contextlib.contextmanager
def ignore_errors(*codes: StatusCode) -> Iterator[None]:
    try:
        yield
    except CsiError as error:
        if error.code not in codes:
            raise


def require_fields(request: Message, *names: str) -> None:
    present_names = {field.name for field, _ in request.ListFields()}
    for name in names:
        if name not in present_names:
            raise CsiError(StatusCode.INVALID_ARGUMENT, f"the request lacks {name}")


def require_name(kind: str, name: str) -> str:
    """Nothing has an invalid name, which must not reach a URL or a command either."""
    if not NAME_PATTERN.fullmatch(name):
        raise CsiError(StatusCode.NOT_FOUND, f"{kind} {name!r} does not exist")
    return name


class VolumeLocks:
    """A caller may repeat a request that is still running, or send the next one early."""

    def __init__(self) -> None:
        self._mutex = threading.Lock()
        self._locked_names: set[str] = set()

    @contextlib.contextmanager
    def hold(self, name: str) -> Iterator[None]:
        with self._mutex:
            if name in self._locked_names:
                raise CsiError(StatusCode.ABORTED, f"another operation on {name} is running")
            self._locked_names.add(name)
        try:
            yield
        finally:
            with self._mutex:
                self._locked_names.remove(name)
