"""An NBD client that sends exactly the requests that a test encodes, and gets simple replies."""

import socket
import ssl
import struct

from .cluster import Cluster
from .processes import TIMEOUT_SECONDS

NBD_CMD_READ = 0
NBD_CMD_WRITE = 1
NBD_CMD_DISC = 2

_OPTION_STARTTLS = 5
_OPTION_GO = 7
_OPTION_REPLY_ACK = 1
_OPTION_REPLY_INFO = 3


def encode_request(command: int, offset: int = 0, size: int = 0) -> bytes:
    return struct.pack(">IHHQQI", 0x25609513, 0, command, 0, offset, size)


def encode_write(offset: int, data: bytes) -> bytes:
    return encode_request(NBD_CMD_WRITE, offset, len(data)) + data


def connect_to_gateway(cluster: Cluster, gateway: str = "gateway0") -> socket.socket:
    stream = socket.socket(socket.AF_UNIX)
    stream.connect(str(cluster.directory / gateway / "nbd.sock"))
    return stream


class RawNbdClient:
    """Negotiates `export_name` on the connected socket `stream`."""

    def __init__(self, stream: socket.socket, export_name: str,
                 tls_context: ssl.SSLContext | None = None) -> None:
        self.stream = stream
        stream.settimeout(TIMEOUT_SECONDS)
        self.receive_bytes(18)
        stream.sendall(struct.pack(">I", 3))
        if tls_context:
            self._call_option(_OPTION_STARTTLS, b"")
            self.stream = tls_context.wrap_socket(stream, server_hostname=stream.getpeername()[0])
        self._call_option(_OPTION_GO,
                          struct.pack(">I", len(export_name)) + export_name.encode() + bytes(2))

    def receive_bytes(self, size: int) -> bytes:
        data = bytearray()
        while len(data) < size:
            piece = self.stream.recv(size - len(data))
            if not piece:
                raise ConnectionResetError("the gateway closed the connection")
            data += piece
        return bytes(data)

    def receive_reply(self, size: int = 0) -> bytes:
        """Returns the `size` bytes that follow a successful reply."""
        assert struct.unpack(">IIQ", self.receive_bytes(16)) == (0x67446698, 0, 0)
        return self.receive_bytes(size)

    def write(self, offset: int, data: bytes) -> None:
        self.stream.sendall(encode_write(offset, data))
        self.receive_reply()

    def read(self, offset: int, size: int) -> bytes:
        self.stream.sendall(encode_request(NBD_CMD_READ, offset, size))
        return self.receive_reply(size)

    def _call_option(self, option: int, data: bytes) -> None:
        self.stream.sendall(b"IHAVEOPT" + struct.pack(">II", option, len(data)) + data)
        reply_type = _OPTION_REPLY_INFO
        while reply_type == _OPTION_REPLY_INFO:
            reply_type, size = struct.unpack(">12xII", self.receive_bytes(20))
            body = self.receive_bytes(size)
        assert reply_type == _OPTION_REPLY_ACK, body
