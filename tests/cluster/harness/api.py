"""A client of the REST API that checks every response against the OpenAPI document."""

import http.client
import json
import re
import socket
import ssl
from pathlib import Path
from typing import Any

import jsonschema

from .cluster import Cluster, Json
from .processes import TIMEOUT_SECONDS

DOCUMENT_PATH = Path(__file__).parents[3] / "src" / "api" / "openapi.json"
DOCUMENT: Json = json.loads(DOCUMENT_PATH.read_text())


def convert_schema(schema: Any) -> Any:
    """Turns an OpenAPI 3.0 schema into a JSON Schema that also refuses undocumented fields."""
    if not isinstance(schema, dict):
        return schema
    if "$ref" in schema:
        return convert_schema(DOCUMENT["components"]["schemas"][schema["$ref"].split("/")[-1]])
    converted = {key: convert_schema(value) for key, value in schema.items()}
    if schema.get("nullable"):
        converted["type"] = [schema["type"], "null"]
    if "properties" in schema:
        converted["additionalProperties"] = False
    return converted


def find_operation(method: str, target: str) -> Json | None:
    for template, operations in DOCUMENT["paths"].items():
        if re.fullmatch(re.sub(r"\{\w+\}", "[^/]*", template), target.partition("?")[0]):
            return operations.get(method.lower())
    return None


class ApiClient:
    """Uses one connection, with the certificate in the cluster's directory `holder`."""

    def __init__(self, cluster: Cluster, holder: str = "provisioner",
                 controller: str = "controller0") -> None:
        self.url = cluster.run("api", "url", "--controller", controller).stdout.strip()
        self.succeeded_operation_ids: set[str] = set()
        self.context = ssl.create_default_context(cafile=cluster.directory / "ca-cert.pem")
        directory = cluster.directory / holder
        self.context.load_cert_chain(directory / "cert.pem", directory / "key.pem")
        self._connection = http.client.HTTPSConnection(
            self.url.removeprefix("https://"), timeout=TIMEOUT_SECONDS, context=self.context)

    def connect_tcp(self) -> socket.socket:
        return socket.create_connection((self._connection.host, self._connection.port),
                                        TIMEOUT_SECONDS)

    def connect_tls(self) -> ssl.SSLSocket:
        return self.context.wrap_socket(self.connect_tcp(), server_hostname=self._connection.host)

    def send(self, method: str, path: str, body: Any = None) -> None:
        text = body if body is None or isinstance(body, bytes) else json.dumps(body)
        self._connection.request(method, "/v1" + path, text)

    def close(self) -> None:
        self._connection.close()

    def request(self, method: str, path: str, body: Any = None) -> tuple[int, Any]:
        """Returns the status and the parsed body. `path` follows /v1."""
        self.send(method, path, body)
        response = self._connection.getresponse()
        result = json.loads(response.read() or "null")
        operation = find_operation(method, "/v1" + path)
        description = DOCUMENT["components"]["responses"]["Error"]
        if response.status < 400:
            assert operation, f"the document lacks {method} {path}"
            description = operation["responses"][str(response.status)]
            self.succeeded_operation_ids.add(operation["operationId"])
        content = description.get("content", {"application/json": {"schema": {"type": "null"}}})
        jsonschema.validate(result, convert_schema(content["application/json"]["schema"]))
        return response.status, result

    def call(self, method: str, path: str, body: Any = None) -> Any:
        status, result = self.request(method, path, body)
        assert status < 400, (status, result)
        return result

    def get_failure(self, method: str, path: str, body: Any = None) -> tuple[int, str]:
        status, result = self.request(method, path, body)
        assert status >= 400, result
        return status, result["error"]["code"]
