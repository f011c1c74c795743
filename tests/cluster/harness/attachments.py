"""Starts VMs on one volume, and observes who has it."""

import contextlib
import itertools
import re
import time
from pathlib import Path
from typing import Callable, Iterable, Iterator

import nbd

from .cluster import BLOCK_SIZE, Cluster
from .scripted_vm import ScriptedVm, get_start_error, get_vm_arguments
from .volume import Volume, connect

# `waiting_vms` also lists a VM briefly before an attach that succeeds.
REFUSAL_TIMEOUT_SECONDS = 15


class VmHosts:
    def __init__(self, cluster: Cluster, volume: Volume, directory: Path, front_end: str) -> None:
        self.cluster, self.volume, self.front_end = cluster, volume, front_end
        self.has_id = True  # See get_vm_arguments.
        self._directory = directory
        self._vms = contextlib.ExitStack()
        self._socket_indexes = itertools.count()

    def close(self) -> None:
        self._vms.close()

    def get_arguments(self, gateway: str = "gateway0", options: Iterable[str] = ()) -> list[str]:
        return get_vm_arguments(self.cluster, self.volume.name, self.front_end, gateway, options,
                                has_id=self.has_id)

    def get_nbd_export(self, options: Iterable[str] = ()) -> tuple[str, str]:
        """Returns the socket path and the export name of an NBD disk on gateway0."""
        arguments = " ".join(self.get_arguments(options=options))
        path, export_name = re.findall(r"server.path=(.+),export=([^,]+)", arguments)[0]
        return path, export_name

    def start_vm(self, gateway: str = "gateway0", options: Iterable[str] = (),
                 arguments: Iterable[str] = ()) -> ScriptedVm:
        vm = ScriptedVm(self._directory, [*self.get_arguments(gateway, options), *arguments])
        self._vms.callback(vm.kill)
        return vm

    def start_owner(self, gateway: str = "gateway0") -> ScriptedVm:
        """Returns a VM that has written "a" to block 0."""
        vm = self.start_vm(gateway)
        vm.write(0, "a")
        self.wait_for_attachment(gateway, vm)
        return vm

    @contextlib.contextmanager
    def start_disconnected_owner(self) -> Iterator[ScriptedVm]:
        """Yields a paused vhost-user VM that has written block 0, closed its socket and lost its
        attachment. Its process is suspended until the block ends, and then reconnects."""
        arguments = self.get_arguments()
        socket_path = re.findall(r",path=([^,]+)", " ".join(arguments))[0]
        link = self._directory / "vhost-link"
        link.symlink_to(socket_path)
        vm = ScriptedVm(self._directory,
                        [argument.replace(socket_path, str(link)) for argument in arguments])
        self._vms.callback(vm.kill)
        vm.write(0, "a")
        self.wait_for_attachment("gateway0", vm)
        vm.execute("stop")
        link.unlink()  # QEMU cannot reconnect before it is suspended.
        vm.execute("yank", instances=[{"type": "chardev", "id": f"walbd-{self.volume.name}"}])
        with vm.suspend_process():
            self.wait_until_free()
            link.symlink_to(socket_path)
            yield vm

    def write_from_other_vm(self, character: str, gateway: str = "gateway0") -> None:
        """Waits until the volume is free, and runs a VM that writes block 0 and exits."""
        self.wait_until_free()
        vm = self.start_vm(gateway)
        vm.write(0, character)
        vm.kill()
        self.wait_until_free()

    def start_destination(self, gateway: str,
                          arguments: Iterable[str] = ()) -> tuple[ScriptedVm, str]:
        """Returns a VM, and the URI to migrate to."""
        uri = f"unix:{self._directory}/migration{next(self._socket_indexes)}"
        return self.start_vm(gateway, arguments=[*arguments, "-incoming", uri]), uri

    def start_running_destination(self, source: ScriptedVm, gateway: str) -> ScriptedVm:
        """Returns a copy of `source`. Both run, and no gateway has seen a switchover."""
        destination, uri = self.start_destination(gateway)
        source.execute("stop")
        source.migrate_to(destination, uri)
        for vm in (source, destination):
            vm.execute("cont")
        return destination

    def confirm_nbd_migration(self, gateway: str) -> None:
        """Lets the destination write while the source lives. vhost-user reports that by itself."""
        if self.front_end == "nbd":
            self.run_volume("takeover", "--to", gateway, "--yes")

    def wait_until_completed_or_waiting(self, destination: ScriptedVm, request: int) -> bool:
        """Returns whether `request`, the first write of `destination`, waits for the source."""
        self.cluster.wait_until(
            lambda: request in destination.list_completions()
            or self.volume.is_destination_waiting(), "the write completes or waits")
        return request not in destination.list_completions()

    def write_after_migration(self, destination: ScriptedVm, block: int, character: str,
                              stop_source: Callable[[], object]) -> None:
        """Writes beside a source that ran until the migration. On vhost-user, the write completes
        by itself. On NBD, which reports no switchover, it must wait for `stop_source`."""
        request = destination.submit_write(block, character)
        if self.front_end == "nbd":
            assert self.wait_until_completed_or_waiting(destination, request)
            destination.assert_blocked(request)
            stop_source()
        destination.wait_for(request)
        assert destination.read(block) == character

    def assert_second_vm_is_refused(self, gateway: str, expected_reason: str) -> None:
        if self.front_end == "nbd":
            assert expected_reason in get_start_error(self.get_arguments(gateway))
            return
        vm = self.start_vm(gateway)
        vm.submit_write(0, "x")
        assert expected_reason in self.wait_until_waiting(vm)
        assert not vm.list_completions()
        vm.kill()

    def run_volume(self, *arguments: str) -> str:
        """Runs `walbd volume`, with the volume's name after the words of the subcommand."""
        words = list(itertools.takewhile(lambda word: not word.startswith("-"), arguments))
        return self.cluster.run("volume", *words, self.volume.name, *arguments[len(words):]).stdout

    def assert_deletion_is_refused(self, owner: ScriptedVm) -> None:
        result = self.cluster.run("volume", "delete", self.volume.name, "--yes", check=False)
        assert result.returncode != 0 and f"VM process {owner.pid}" in result.stderr, result.stderr

    def restart_gateway(self, gateway: str = "gateway0") -> None:
        self.cluster.kill(gateway)
        self.cluster.start(gateway)

    def wait_for_attachment(self, gateway: str, vm: ScriptedVm, is_connected: bool = True) -> None:
        expected = {"gateway": gateway, "process_id": vm.pid, "connected": is_connected}
        self.cluster.wait_until(lambda: self.volume.get_info()["attachment"] == expected,
                                f"the attachment is {expected}")

    def wait_until_free(self) -> None:
        self.cluster.wait_until(lambda: self.volume.get_info()["owner"] is None,
                                "the volume has no owner")

    def wait_until_waiting(self, vm: ScriptedVm) -> str:
        """Returns the reason."""
        def find_reason() -> str | None:
            return next((entry["reason"] for entry in self.volume.get_info()["waiting_vms"]
                         if entry["process_id"] == vm.pid), None)

        return self.cluster.wait_until(find_reason, f"process {vm.pid} is waiting")

    def assert_request_completes(self, vm: ScriptedVm, request: int) -> None:
        """Fails once `waiting_vms` lists `vm` REFUSAL_TIMEOUT_SECONDS after it first did."""
        deadline: float | None = None

        def has_completed() -> bool:
            nonlocal deadline
            poll_time = time.monotonic()
            entries = [entry for entry in self.volume.get_info()["waiting_vms"]
                       if entry["process_id"] == vm.pid]
            if request in vm.list_completions():
                return True
            if entries:
                deadline = deadline or time.monotonic() + REFUSAL_TIMEOUT_SECONDS
                assert poll_time < deadline, f"request {request} has not completed: {entries}"
            return False

        self.cluster.wait_until(has_completed, f"request {request} completes")

    def get_uri(self, *options: str) -> str:
        return self.run_volume("uri", *options).strip()

    def read_block(self, block: int, *options: str) -> str:
        """Returns the character that fills the block, as a plain client reads it."""
        with connect(self.get_uri(*options)) as handle:
            data = bytes(handle.pread(BLOCK_SIZE, block * BLOCK_SIZE))
        assert data == data[:1] * BLOCK_SIZE
        return chr(data[0])

    def is_plain_client_refused(self, *options: str) -> bool:
        try:
            with connect(self.get_uri(*options)):
                return False
        except nbd.Error:
            return True
