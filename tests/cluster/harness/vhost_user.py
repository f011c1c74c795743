"""A minimal vhost-user front end that shares no code with walbd. It has one request in flight."""

import ctypes
import mmap
import os
import socket
import struct
from typing import Sequence

from .processes import TIMEOUT_SECONDS, wait_until

BUFFER_ADDRESS = 0x10000

_QUEUE_SIZE = 4
_DESCRIPTORS, _AVAILABLE, _USED, _HEADER, _STATUS = range(0, 0x5000, 0x1000)
_FEATURE_VERSION_1 = 1 << 32
_SET_FEATURES, _SET_MEM_TABLE, _SET_VRING_NUM, _SET_VRING_ADDR, _SET_VRING_KICK = 2, 5, 8, 9, 12
_FLAG_NEXT, _FLAG_WRITE = 1, 2
_TYPE_OUT = 1


class FrontEnd:
    """Guest addresses, and the front end's own, are offsets in `memory_file`."""

    def __init__(self, socket_path: str, buffer_size: int) -> None:
        size = BUFFER_ADDRESS + buffer_size
        self.memory_file = os.memfd_create("guest")
        os.ftruncate(self.memory_file, size)
        self.memory = mmap.mmap(self.memory_file, size)
        self._kick = ctypes.CDLL(None).eventfd(0, os.O_CLOEXEC)
        self._request_count = 0
        self._socket = socket.socket(socket.AF_UNIX)
        self._socket.connect(socket_path)
        self._send(_SET_FEATURES, struct.pack("Q", _FEATURE_VERSION_1))
        self._send(_SET_MEM_TABLE, struct.pack("5Q", 1, 0, size, 0, 0), [self.memory_file])
        self._send(_SET_VRING_NUM, struct.pack("II", 0, _QUEUE_SIZE))
        self._send(_SET_VRING_ADDR, struct.pack("5Q", 0, _DESCRIPTORS, _USED, _AVAILABLE, 0))
        self._send(_SET_VRING_KICK, struct.pack("Q", 0), [self._kick])

    def close(self) -> None:
        self._socket.close()
        self.memory.close()
        os.close(self.memory_file)
        os.close(self._kick)

    def submit_write(self, offset: int, size: int) -> None:
        """The data is at BUFFER_ADDRESS."""
        struct.pack_into("IIQ", self.memory, _HEADER, _TYPE_OUT, 0, offset // 512)
        self.memory[_STATUS] = 0xff
        struct.pack_into(3 * "QIHH", self.memory, _DESCRIPTORS, _HEADER, 16, _FLAG_NEXT, 1,
                         BUFFER_ADDRESS, size, _FLAG_NEXT, 2, _STATUS, 1, _FLAG_WRITE, 0)
        self._request_count += 1
        with memoryview(self.memory).cast("H") as words:  # It stores both bytes at once.
            words[_AVAILABLE // 2 + 1] = self._request_count
        os.write(self._kick, struct.pack("Q", 1))

    def write(self, offset: int, size: int) -> None:
        self.submit_write(offset, size)
        wait_until(lambda: struct.unpack_from("H", self.memory, _USED + 2)[0]
                   == self._request_count, "the write completes", 0.001)
        assert self.memory[_STATUS] == 0

    def wait_for_disconnection(self) -> None:
        self._socket.settimeout(TIMEOUT_SECONDS)
        assert self._socket.recv(1) == b""

    def _send(self, message_type: int, payload: bytes, descriptors: Sequence[int] = ()) -> None:
        message = struct.pack("III", message_type, 1, len(payload)) + payload
        socket.send_fds(self._socket, [message], descriptors)
