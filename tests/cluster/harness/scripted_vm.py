"""A real QEMU process whose guest is the test, which drives the virtio disk by QEMU's qtest socket.

It starts in a fraction of a second, uses no CPU, and issues exactly the requests that a test makes.
The driver's whole state is in guest memory, so it survives a migration.
"""

import contextlib
import os
import re
import select
import signal
import socket
import struct
import subprocess
import tempfile
from pathlib import Path
from typing import Any, Iterable, Iterator

from .cluster import BLOCK_SIZE, Cluster
from .guest import Guest, get_attach_arguments
from .processes import TIMEOUT_SECONDS, wait_until

# The firmware is one loop of `hlt` at the reset vector.
FIRMWARE = bytes(0xfff0) + b"\xf4\xeb\xfd".ljust(16, b"\0")
_PCI_ADDRESS_PORT, _PCI_DATA_PORT, _PCI_EJECT_PORT, _DISK_PORT = 0xcf8, 0xcfc, 0xae08, 0xc000
_VIRTIO_VENDOR = 0x1af4
# Registers of the legacy virtio interface.
_FEATURES, _QUEUE_PAGE, _QUEUE_SIZE, _QUEUE_NOTIFY, _STATUS = (
    _DISK_PORT + offset for offset in (4, 8, 12, 16, 18))
_STATUS_DRIVER, _STATUS_READY = 3, 7
_RING_ADDRESS, _SLOTS_ADDRESS = 0x100000, 0x200000
_SLOT_COUNT = 32
_FLAG_NEXT, _FLAG_WRITE = 1, 2
_TYPE_READ, _TYPE_WRITE, _TYPE_FLUSH = 0, 1, 4
_FINAL_STATUSES = ("completed", "failed", "cancelled")


def get_vm_arguments(cluster: Cluster, volume_name: str, front_end: str, gateway: str = "gateway0",
                     options: Iterable[str] = (), *, has_id: bool = True) -> list[str]:
    """Without `has_id`, returns what release 0.1 printed."""
    arguments = get_attach_arguments(cluster, volume_name, front_end, gateway, options)
    if has_id:
        return arguments
    arguments = [re.sub(r"@[0-9a-f]{16}", "", argument) for argument in arguments]
    if front_end == "vhost-user":
        path = Path(re.findall(r",path=([^,]+)", " ".join(arguments))[0])
        if path.is_symlink():
            path.unlink()
            path.touch()
        wait_until(path.is_socket, f"{path} is a socket")
    return arguments


def get_start_error(arguments: Iterable[str]) -> str:
    """Returns the message of a QEMU that must fail to start."""
    result = subprocess.run(
        ["qemu-system-x86_64", "-nodefaults", "-display", "none", "-S", "-monitor", "stdio",
         *arguments], input="quit\n", capture_output=True, text=True, timeout=TIMEOUT_SECONDS)
    assert result.returncode != 0, "QEMU started"
    return result.stderr


class ScriptedVm:
    """Every request is for one block, and every block holds one repeated character."""

    def __init__(self, directory: Path, arguments: Iterable[object],
                 starts_driver: bool = True) -> None:
        """Returns once the driver has started, unless `arguments` has -incoming."""
        arguments = list(arguments)
        directory = Path(tempfile.mkdtemp(prefix="vm-", dir=directory))
        (directory / "firmware").write_bytes(FIRMWARE)
        with socket.create_server(str(directory / "qtest"), family=socket.AF_UNIX) as listener:
            self._qemu = Guest(directory, None, [
                "-bios", directory / "firmware", "-action", "reboot=reset",
                "-qtest", f"unix:{directory}/qtest", "-qtest-log", "none", *arguments])
            with listener.accept()[0] as connection:
                connection.settimeout(TIMEOUT_SECONDS)
                self._qtest = connection.makefile("rw")
        self.pid = self._qemu.pid
        if starts_driver and "-incoming" not in arguments:
            self.start_driver()

    def kill(self) -> None:
        self._qemu.close()
        self._qtest.close()

    def terminate_process(self) -> None:
        """Sends SIGTERM, as libvirt does, and waits until QEMU has flushed its disks and exited."""
        with os.fdopen(os.pidfd_open(self.pid)) as process:
            signal.pidfd_send_signal(process.fileno(), signal.SIGTERM)
            assert select.select([process], [], [], TIMEOUT_SECONDS)[0], "QEMU did not exit"

    @contextlib.contextmanager
    def suspend_process(self) -> Iterator[None]:
        with os.fdopen(os.pidfd_open(self.pid)) as process:
            signal.pidfd_send_signal(process.fileno(), signal.SIGSTOP)
            yield
            with contextlib.suppress(ProcessLookupError):
                signal.pidfd_send_signal(process.fileno(), signal.SIGCONT)

    def execute(self, command: str, **arguments: object) -> Any:
        return self._qemu.execute(command, **arguments)

    def run_qemu_io(self, target: str, command: str) -> str:
        """`target` is a block node's name, or `-d` and a device's path. Returns any error."""
        return str(self.execute("human-monitor-command",
                                **{"command-line": f'qemu-io {target} "{command}"'}))

    def read_errors(self) -> str:
        return self._qemu.read_errors()

    def wait_for_exit(self) -> str:
        """Returns QEMU's standard error."""
        wait_until(self._qemu.has_exited, "QEMU exits")
        return self.read_errors()

    def assert_no_guest_has_arrived(self) -> None:
        """After a failed migration, QEMU has exited, or still waits for a source of version 7.2."""
        try:
            status = self.execute("query-status")["status"]
        except (AssertionError, OSError):
            self.wait_for_exit()
        else:
            assert status == "inmigrate"

    def is_running(self) -> bool:
        return bool(self.execute("query-status")["running"])

    def is_connected(self) -> bool:
        """Returns whether the socket of each vhost-user disk is open."""
        return not any(device["filename"].startswith("disconnected:")
                       for device in self.execute("query-chardev")
                       if device["label"].startswith("walbd-"))

    def start_driver(self) -> None:
        slot = self._find_pci_slot()
        for register, value in [(0x10, _DISK_PORT), (0x04, 0x5)]:  # Enables ports and DMA.
            self._select_pci_register(slot, register)
            self._call("outl", _PCI_DATA_PORT, value)
        self._call("memset", _RING_ADDRESS, _SLOTS_ADDRESS - _RING_ADDRESS, 0)
        self._call("outb", _STATUS, _STATUS_DRIVER)
        self._call("outl", _FEATURES, 0)
        self._call("outl", _QUEUE_PAGE, _RING_ADDRESS // 4096)
        self._call("outb", _STATUS, _STATUS_READY)

    def reset_device(self) -> None:
        """Stops the queue, as a guest does when it unbinds its driver."""
        self._call("outb", _STATUS, 0)

    @contextlib.contextmanager
    def reset_device_after_suspension(self) -> Iterator[None]:
        """Suspends QEMU for the block. It then resets the device before it sees a closed socket."""
        with self.suspend_process():
            stat_path = Path(f"/proc/{self.pid}/stat")
            wait_until(lambda: stat_path.read_text().rpartition(")")[2].split()[0] == "T",
                       "QEMU is suspended", 0.001)
            print("outb", _STATUS, 0, file=self._qtest, flush=True)
            yield
        assert self._qtest.readline().split() == ["OK"]

    def unplug(self) -> None:
        """Removes the virtio device, and then an NBD disk's block node."""
        device_id = next(child["name"] for child in self.execute(
            "qom-list", path="/machine/peripheral") if child["name"].startswith("walbd-"))
        self.execute("device_del", id=device_id)
        self._call("outl", _PCI_EJECT_PORT, 1 << self._find_pci_slot())
        wait_until(lambda: all(child["name"] != device_id for child in self.execute(
            "qom-list", path="/machine/peripheral")), "the device is removed")
        for node in self.execute("query-named-block-nodes"):
            if node["drv"] == "nbd":
                wait_until(lambda: self._try_delete_node(node["node-name"]), "the node is free")

    def add_nbd_node(self, node_name: str, path: str, export_name: str) -> str | None:
        """Adds a block node without a device. Returns QEMU's error message, if any."""
        reply = self._qemu.try_execute(
            "blockdev-add", driver="nbd", server={"type": "unix", "path": path}, export=export_name,
            **{"node-name": node_name, "read-only": "@ro" in export_name, "reconnect-delay": 600})
        return str(reply["error"]["desc"]) if "error" in reply else None

    def delete_node(self, node_name: str) -> None:
        self.execute("blockdev-del", **{"node-name": node_name})

    def submit_write(self, block: int, character: str, sends_kick: bool = True) -> int:
        return self._submit(_TYPE_WRITE, block, character.encode() * BLOCK_SIZE, sends_kick)

    def submit_read(self, block: int) -> int:
        return self._submit(_TYPE_READ, block, b"?" * BLOCK_SIZE)

    def submit_write_from(self, block: int, address: int) -> int:
        """Does not access the buffer at `address`, so QEMU requests no page of it in post-copy."""
        return self._submit(_TYPE_WRITE, block, b"", buffer_address=address)

    def submit_read_into(self, block: int, address: int) -> int:
        return self._submit(_TYPE_READ, block, b"", buffer_address=address)

    def submit_flush(self) -> int:
        return self._submit(_TYPE_FLUSH, 0, b"")

    def list_completions(self) -> list[int]:
        """Returns what `submit_*` returned for each completed request, in order."""
        used_address = self._get_ring_addresses()[1]
        return [self._call("readl", used_address + 4 + 8 * index) // 3
                for index in range(self._call("readw", used_address + 2))]

    def has_succeeded(self, request: int) -> bool:
        return (request in self.list_completions()
                and self._call("readb", self._get_slot_address(request) + 16) == 0)

    def wait_for(self, request: int) -> str:
        """Returns the character in the buffer of a request that must succeed."""
        wait_until(lambda: request in self.list_completions(), "the request completes", 0.01)
        assert self.has_succeeded(request)
        return self.get_buffer_character(request)

    def get_buffer_character(self, request: int) -> str:
        return self.read_character(self._get_slot_address(request) + BLOCK_SIZE)

    def read_character(self, address: int) -> str:
        return chr(self._call("readb", address))

    def write(self, block: int, character: str) -> None:
        self.wait_for(self.submit_write(block, character))

    def read(self, block: int) -> str:
        return self.wait_for(self.submit_read(block))

    def fill_memory(self) -> None:
        """Fills the addresses from 32 to 160 MiB with "U", so that a migration must send them."""
        self._call("memset", 32 << 20, 128 << 20, 0x55)

    def set_capability(self, name: str, is_enabled: bool = True) -> None:
        self.execute("migrate-set-capabilities",
                     capabilities=[{"capability": name, "state": is_enabled}])

    def set_bandwidth(self, bytes_per_second: int = 1 << 40) -> None:
        self.execute("migrate-set-parameters", **{"max-bandwidth": bytes_per_second})

    def start_migration(self, uri: str, bytes_per_second: int = 1 << 40) -> None:
        """A migration to a socket fails if its destination does, as under libvirt."""
        self.set_capability("return-path", uri.startswith("unix:"))
        self.set_bandwidth(bytes_per_second)
        self.execute("migrate", uri=uri)

    def get_migration_status(self) -> str | None:
        status: str | None = self.execute("query-migrate").get("status")
        return status

    def wait_for_migration(self, expected_status: str) -> None:
        def has_status() -> bool:
            status = self.get_migration_status()
            assert status == expected_status or status not in _FINAL_STATUSES, self.read_errors()
            return status == expected_status

        wait_until(has_status, f"the migration is {expected_status}", 0.02)

    def wait_for_migration_end(self) -> str | None:
        """Returns the final status."""
        wait_until(lambda: self.get_migration_status() in _FINAL_STATUSES, "the migration ends")
        return self.get_migration_status()

    def migrate_to(self, destination: "ScriptedVm", uri: str) -> None:
        self.start_migration(uri)
        self.complete_migration(destination)

    def complete_migration(self, destination: "ScriptedVm") -> None:
        self.set_bandwidth()
        self.wait_for_migration("completed")
        destination.wait_for_migration("completed")

    def _submit(self, request_type: int, block: int, data: bytes, sends_kick: bool = True,
                buffer_address: int = 0) -> int:
        available_address = self._get_ring_addresses()[0]
        request = self._call("readw", available_address + 2)
        assert request < _SLOT_COUNT
        address, head = self._get_slot_address(request), 3 * request
        self._write_memory(address, struct.pack("IIQB", request_type, 0, block * 8, 0xff))
        data_flags = _FLAG_NEXT | (_FLAG_WRITE if request_type == _TYPE_READ else 0)
        self._write_memory(_RING_ADDRESS + 16 * head, struct.pack(
            3 * "QIHH", address, 16, _FLAG_NEXT, head + (1 if data or buffer_address else 2),
            buffer_address or address + BLOCK_SIZE, BLOCK_SIZE, data_flags, head + 2,
            address + 16, 1, _FLAG_WRITE, 0))
        if data:
            self._write_memory(address + BLOCK_SIZE, data)
        self._call("writew", available_address + 4 + 2 * request, head)
        self._call("writew", available_address + 2, request + 1)
        if sends_kick:
            self._call("outw", _QUEUE_NOTIFY, 0)
        return request

    def _get_ring_addresses(self) -> tuple[int, int]:
        """Returns those of the available and the used ring."""
        size = self._call("inw", _QUEUE_SIZE)
        available_address = _RING_ADDRESS + 16 * size
        return available_address, (available_address + 6 + 2 * size + 4095) // 4096 * 4096

    def _get_slot_address(self, request: int) -> int:
        return _SLOTS_ADDRESS + 2 * BLOCK_SIZE * request

    def _find_pci_slot(self) -> int:
        return next(slot for slot in range(32)
                    if self._select_pci_register(slot, 0) == _VIRTIO_VENDOR)

    def _select_pci_register(self, slot: int, register: int) -> int:
        """Returns its low 16 bits."""
        self._call("outl", _PCI_ADDRESS_PORT, 1 << 31 | slot << 11 | register)
        return self._call("inw", _PCI_DATA_PORT)

    def _try_delete_node(self, node_name: str) -> bool:
        return "return" in self._qemu.try_execute("blockdev-del", **{"node-name": node_name})

    def _write_memory(self, address: int, data: bytes) -> None:
        self._call("write", address, len(data), "0x" + data.hex())

    def _call(self, *words: object) -> int:
        print(*words, file=self._qtest, flush=True)
        status, *values = self._qtest.readline().split()
        assert status == "OK", (words, values)
        return int(values[0], 16) if values else 0
