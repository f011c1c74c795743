"""A minimal vhost-user front end that shares no code with walbd. A queue holds one request."""

import ctypes
import mmap
import os
import socket
import struct
from typing import Iterable, Sequence

from .processes import TIMEOUT_SECONDS, wait_until

BUFFER_ADDRESS = 0x10000

_QUEUE_SIZE = 4
_QUEUE_STRIDE = 0x5000
_DESCRIPTORS, _AVAILABLE, _USED, _HEADER, _STATUS = range(0, _QUEUE_STRIDE, 0x1000)
_FEATURE_VERSION_1 = 1 << 32
_SET_FEATURES, _SET_MEM_TABLE, _SET_VRING_NUM, _SET_VRING_ADDR, _SET_VRING_KICK = 2, 5, 8, 9, 12
_SET_INFLIGHT_FD = 32
_FLAG_NEXT, _FLAG_WRITE = 1, 2
_TYPE_IN, _TYPE_OUT = 0, 1
# Offsets in a queue's in-flight table. Every request has head 0.
_TABLE_SIZE, _TABLE_USED_INDEX, _TABLE_INFLIGHT_MARK = 128, 14, 16


class FrontEnd:
    """Guest addresses, and the front end's own, are offsets in `memory_file`."""

    def __init__(self, socket_path: str, buffer_size: int, queue_count: int = 1) -> None:
        assert queue_count * _QUEUE_STRIDE <= BUFFER_ADDRESS
        self.memory_file = os.memfd_create("guest")
        os.ftruncate(self.memory_file, BUFFER_ADDRESS + buffer_size)
        self.memory = mmap.mmap(self.memory_file, 0)
        self._inflight_file = os.memfd_create("inflight")
        os.ftruncate(self._inflight_file, queue_count * _TABLE_SIZE)
        self._socket_path = socket_path
        self._kick = ctypes.CDLL(None).eventfd(0, os.O_CLOEXEC)
        self._request_counts = queue_count * [0]
        self._socket = socket.socket(socket.AF_UNIX)
        self.connect(range(queue_count))

    def connect(self, queue_indexes: Iterable[int]) -> None:
        """Replaces the connection, and starts these queues."""
        self._socket.close()
        self._socket = socket.socket(socket.AF_UNIX)
        self._socket.connect(self._socket_path)
        self._send(_SET_FEATURES, struct.pack("Q", _FEATURE_VERSION_1))
        self._send(_SET_MEM_TABLE, struct.pack("5Q", 1, 0, len(self.memory), 0, 0),
                   [self.memory_file])
        queue_count = len(self._request_counts)
        self._send(_SET_INFLIGHT_FD,
                   struct.pack("QQHHI", queue_count * _TABLE_SIZE, 0, queue_count, _QUEUE_SIZE, 0),
                   [self._inflight_file])
        for queue_index in queue_indexes:
            self.start_queue(queue_index)

    def start_queue(self, queue_index: int) -> None:
        base = queue_index * _QUEUE_STRIDE
        self._send(_SET_VRING_NUM, struct.pack("II", queue_index, _QUEUE_SIZE))
        self._send(_SET_VRING_ADDR, struct.pack("5Q", queue_index, base + _DESCRIPTORS,
                                                base + _USED, base + _AVAILABLE, 0))
        self._send(_SET_VRING_KICK, struct.pack("Q", queue_index), [self._kick])

    def close(self) -> None:
        self._socket.close()
        self.memory.close()
        for descriptor in (self.memory_file, self._inflight_file, self._kick):
            os.close(descriptor)

    def submit_write(self, offset: int, size: int, queue_index: int = 0,
                     address: int = BUFFER_ADDRESS) -> None:
        self._submit(queue_index, _TYPE_OUT, offset, address, size)

    def write(self, offset: int, size: int) -> None:
        """The data is at BUFFER_ADDRESS."""
        self.submit_write(offset, size)
        self.wait_for_completion(0)

    def read(self, offset: int, size: int, queue_index: int) -> bytes:
        """It uses the end of the memory."""
        self._submit(queue_index, _TYPE_IN, offset, len(self.memory) - size, size)
        self.wait_for_completion(queue_index)
        return self.memory[-size:]

    def wait_for_completion(self, queue_index: int) -> None:
        base = queue_index * _QUEUE_STRIDE
        wait_until(lambda: struct.unpack_from("H", self.memory, base + _USED + 2)[0]
                   == self._request_counts[queue_index], "the request completes", 0.001)
        assert self.memory[base + _STATUS] == 0

    def is_marked_in_flight(self, queue_index: int) -> bool:
        offset = queue_index * _TABLE_SIZE + _TABLE_INFLIGHT_MARK
        return os.pread(self._inflight_file, 1, offset) != b"\0"

    def restore_inflight_mark(self, queue_index: int) -> None:
        """Leaves the table as a back end does that dies right after publishing a completion."""
        os.pwrite(self._inflight_file, struct.pack("HB", self._request_counts[queue_index] - 1, 1),
                  queue_index * _TABLE_SIZE + _TABLE_USED_INDEX)

    def wait_for_disconnection(self) -> None:
        self._socket.settimeout(TIMEOUT_SECONDS)
        assert self._socket.recv(1) == b""

    def _submit(self, queue_index: int, request_type: int, offset: int, address: int,
                size: int) -> None:
        base = queue_index * _QUEUE_STRIDE
        data_flags = _FLAG_NEXT | (_FLAG_WRITE if request_type == _TYPE_IN else 0)
        struct.pack_into("IIQ", self.memory, base + _HEADER, request_type, 0, offset // 512)
        self.memory[base + _STATUS] = 0xff
        struct.pack_into(3 * "QIHH", self.memory, base + _DESCRIPTORS,
                         base + _HEADER, 16, _FLAG_NEXT, 1, address, size, data_flags, 2,
                         base + _STATUS, 1, _FLAG_WRITE, 0)
        self._request_counts[queue_index] += 1
        with memoryview(self.memory).cast("H") as words:  # It stores both bytes at once.
            words[(base + _AVAILABLE) // 2 + 1] = self._request_counts[queue_index]
        os.write(self._kick, struct.pack("Q", 1))

    def _send(self, message_type: int, payload: bytes, descriptors: Sequence[int] = ()) -> None:
        message = struct.pack("III", message_type, 1, len(payload)) + payload
        socket.send_fds(self._socket, [message], descriptors)
