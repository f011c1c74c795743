"""A client of walbd's REST API, for any number of threads."""

import contextlib
import http.client
import json
import ssl
from pathlib import Path
from typing import Any
from urllib.parse import urlsplit

from grpc import StatusCode

from .common import CsiError, Json, convert_error

CONNECT_TIMEOUT_SECONDS = 3
RESPONSE_TIMEOUT_SECONDS = 60
TRANSIENT_STATUSES = (http.HTTPStatus.SERVICE_UNAVAILABLE, http.HTTPStatus.GATEWAY_TIMEOUT)


class ApiClient:
    def __init__(self, urls: list[str], credential_directory: Path) -> None:
        self._addresses = [urlsplit(url).netloc for url in urls]
        self._credential_directory = credential_directory

    def call(self, method: str, path: str, body: Json | None = None) -> Any:
        """Tries each controller until one answers, from the last one that did."""
        # The files are read each time, so that a renewed certificate needs no restart.
        directory = self._credential_directory
        context = ssl.create_default_context(cafile=directory / "ca-cert.pem")
        context.load_cert_chain(directory / "cert.pem", directory / "key.pem")
        addresses = self._addresses
        failures = []
        for index, address in enumerate(addresses):
            try:
                status, result = _send_request(context, address, method, path, body)
            except (OSError, http.client.HTTPException) as error:
                failures.append(f"{address}: {error}")
                continue
            if status in TRANSIENT_STATUSES:  # The controller may be cut off alone.
                failures.append(f"{address}: {convert_error(result)}")
                continue
            self._addresses = addresses[index:] + addresses[:index]
            if status >= http.HTTPStatus.BAD_REQUEST:
                raise convert_error(result)
            return result
        raise CsiError(StatusCode.UNAVAILABLE, "; ".join(failures))


def _send_request(context: ssl.SSLContext, address: str, method: str, path: str,
                  body: Json | None) -> tuple[int, Any]:
    with contextlib.closing(http.client.HTTPSConnection(
            address, timeout=CONNECT_TIMEOUT_SECONDS, context=context)) as connection:
        connection.connect()
        connection.sock.settimeout(RESPONSE_TIMEOUT_SECONDS)
        connection.request(method, "/v1" + path, json.dumps(body) if body else None)
        response = connection.getresponse()
        return response.status, json.loads(response.read() or "null")
