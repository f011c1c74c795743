"""Reserves ranges of loopback ports across concurrent test processes."""

import contextlib
import socket
from typing import Iterator

# Below the kernel's ephemeral ports, so that no outgoing connection takes one.
FIRST_PORT = 25000
LAST_PORT = 27999
RANGE_SIZE = 20


def _bind_port(port: int) -> socket.socket:
    return socket.create_server(("127.0.0.1", port))


@contextlib.contextmanager
def reserve_ports() -> Iterator[int]:
    """Yields the first of RANGE_SIZE - 1 free ports. A listener on the port before is the lock."""
    for lock_port in range(FIRST_PORT, LAST_PORT, RANGE_SIZE):
        with contextlib.ExitStack() as stack:
            try:
                stack.enter_context(_bind_port(lock_port))
                for port in range(lock_port + 1, lock_port + RANGE_SIZE):
                    _bind_port(port).close()
            except OSError:
                continue
            yield lock_port + 1
            return
    raise RuntimeError(f"no {RANGE_SIZE} free ports between {FIRST_PORT} and {LAST_PORT}")
