"""Starts VMs on one volume, and observes who has it."""

import contextlib
import itertools
import re
from pathlib import Path
from typing import Iterable

import nbd
import pytest

from .cluster import BLOCK_SIZE, NODES, Cluster
from .scripted_vm import ScriptedVm, get_start_error, get_vm_arguments
from .volume import Volume, connect

# Parts of the reasons for a refusal.
OUTDATED = "state is outdated"
IN_USE = "is attached by"
LOST_STATE = "has lost its state"

on_nbd = pytest.mark.parametrize("front_end", ["nbd"])
on_vhost_user = pytest.mark.parametrize("front_end", ["vhost-user"])
on_either_host = pytest.mark.parametrize("gateway", ["gateway0", "gateway1"])
# QEMU 7.2 can lose a vhost-user disk that stops or starts while its gateway is down.
on_qemu_10 = pytest.mark.parametrize("qemu_version", [10], indirect=True)


def split_vmstate_object(arguments: list[str]) -> tuple[list[str], dict[str, str]]:
    """Returns the other arguments, and the object's properties for `object-add`."""
    index = next(index for index, word in enumerate(arguments) if word.startswith("dbus-vmstate"))
    properties = dict(item.split("=", 1) for item in f"qom-type={arguments[index]}".split(","))
    return arguments[:index - 1] + arguments[index + 1:], properties


class VmHosts:
    def __init__(self, cluster: Cluster, volume: Volume, directory: Path, front_end: str) -> None:
        self.cluster, self.volume, self.front_end = cluster, volume, front_end
        self.has_id = True  # See get_vm_arguments.
        self._directory = directory
        self._vms = contextlib.ExitStack()
        self._file_indexes = itertools.count()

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

    def get_node_arguments(self, gateway: str) -> tuple[list[str], str]:
        """Returns the arguments of an NBD block node without a device, and its node name."""
        arguments = get_vm_arguments(self.cluster, self.volume.name, "nbd", gateway)
        node = arguments[arguments.index("-blockdev") + 1]
        return ["-blockdev", node], re.findall("node-name=([^,]+)", node)[0]

    def start_qemu(self, arguments: Iterable[object], starts_driver: bool = True) -> ScriptedVm:
        vm = ScriptedVm(self._directory, arguments, starts_driver)
        self._vms.callback(vm.kill)
        return vm

    def start_vm(self, gateway: str = "gateway0", options: Iterable[str] = (),
                 arguments: Iterable[str] = (), starts_driver: bool = True) -> ScriptedVm:
        return self.start_qemu([*self.get_arguments(gateway, options), *arguments], starts_driver)

    def start_owner(self, gateway: str = "gateway0") -> ScriptedVm:
        """Returns a VM that has written "a" to block 0."""
        vm = self.start_vm(gateway)
        vm.write(0, "a")
        self.wait_for_attachment(gateway, vm)
        return vm

    def start_reader(self, gateway: str = "gateway0") -> ScriptedVm:
        """Returns a read-only VM that has read "a" from block 0."""
        vm = self.start_vm(gateway, ["--read-only"])
        assert vm.read(0) == "a"
        return vm

    def write_from_other_vm(self, character: str, gateway: str = "gateway0") -> None:
        """Waits until the volume is free, and runs a VM that writes block 0 and exits."""
        self.wait_until_free()
        vm = self.start_vm(gateway)
        vm.write(0, character)
        vm.kill()
        self.wait_until_free()

    def create_migration_uri(self) -> str:
        return f"unix:{self._directory}/migration{next(self._file_indexes)}"

    def start_destination(self, gateway: str = "gateway1", arguments: Iterable[str] = (),
                          options: Iterable[str] = ()) -> tuple[ScriptedVm, str]:
        """Returns a VM, and the URI to migrate to."""
        uri = self.create_migration_uri()
        return self.start_vm(gateway, options, [*arguments, "-incoming", uri]), uri

    def migrate_vm(self, source: ScriptedVm, gateway: str = "gateway1",
                   arguments: Iterable[str] = (), options: Iterable[str] = ()) -> ScriptedVm:
        """Returns the destination. `source` has stopped, and has not exited."""
        destination, uri = self.start_destination(gateway, arguments, options)
        source.migrate_to(destination, uri)
        return destination

    def wait_for_token(self, destination: ScriptedVm) -> None:
        """Waits until `destination` has passed its guest's token to the relay of gateway1."""
        lock_path = self.cluster.directory / "gateway1" / "relay" / f"{destination.pid}.lock"
        self.cluster.wait_until(lambda: "loaded" in lock_path.read_text(), "the token has arrived")

    def assert_migration_is_refused(self, source: ScriptedVm, gateway: str = "gateway1",
                                    reason: str = OUTDATED, options: Iterable[str] = ()) -> None:
        """`reason` is that of a refusal at the destination. The source's gateway may refuse."""
        destination, uri = self.start_destination(gateway, options=options)
        source.start_migration(uri)
        source.wait_for_migration("failed")
        destination.assert_no_guest_has_arrived()
        destination.kill()
        assert (reason in destination.read_errors()
                or "pre-save failed: dbus-vmstate" in source.read_errors())

    def save_vm(self, vm: ScriptedVm) -> Path:
        """Returns the file with the guest's state. `vm` has stopped, and has not exited."""
        path = self._directory / f"state{next(self._file_indexes)}"
        vm.start_migration(f"exec:cat >{path}.new; mv {path}.new {path}")
        vm.wait_for_migration("completed")
        self.cluster.wait_until(path.exists, "the state is written", 0.02)
        return path

    def save_and_kill_vm(self, vm: ScriptedVm) -> Path:
        path = self.save_vm(vm)
        vm.kill()
        self.wait_until_free()
        return path

    def restore_vm(self, path: Path, gateway: str = "gateway0",
                   options: Iterable[str] = ()) -> ScriptedVm:
        vm = self.start_vm(gateway, options, ["-incoming", f"exec:cat {path}"])
        vm.wait_for_migration("completed")
        return vm

    def assert_restore_is_refused(self, path: Path, gateway: str = "gateway0",
                                  reason: str = OUTDATED, options: Iterable[str] = ()) -> None:
        vm = self.start_vm(gateway, options, ["-incoming", "defer"])
        vm.execute("migrate-incoming", uri=f"exec:cat {path}")
        assert reason in vm.wait_for_exit()

    def assert_refused(self, vm: ScriptedVm, *requests: int, reason: str = OUTDATED) -> None:
        """Waits until `requests` have failed, or the gateway reports `vm` with `reason`."""
        self.cluster.wait_until(
            lambda: set(requests) <= set(vm.list_completions())
            or reason in (self.find_waiting_reason(vm) or ""),
            f"process {vm.pid} is refused with '{reason}'")
        assert not any(map(vm.has_succeeded, requests))

    def assert_fenced(self, vm: ScriptedVm, reason: str = OUTDATED) -> None:
        """Checks that the running `vm` can neither write "x" to block 0 nor read block 1."""
        self.assert_refused(vm, vm.submit_write(0, "x"), vm.submit_read(1), reason=reason)

    def assert_second_vm_is_refused(self, gateway: str, expected_reason: str) -> None:
        if self.front_end == "nbd":
            assert expected_reason in get_start_error(self.get_arguments(gateway))
            return
        vm = self.start_vm(gateway)
        self.assert_fenced(vm, expected_reason)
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

    def recover_from_stopped_node2(self, *options: str) -> None:
        """Loses every write that node2 has missed."""
        self.cluster.stop("node0", "node1")
        for node in "node0", "node1":
            self.cluster.get_store_path(node).unlink()
        self.cluster.start(*NODES)
        self.run_volume("force-recover", "--yes", *options)

    def wait_for_attachment(self, gateway: str, vm: ScriptedVm, is_connected: bool = True) -> None:
        """Waits until `vm` is the only holder."""
        expected = [(gateway, vm.pid, is_connected)]
        self.cluster.wait_until(
            lambda: [(holder["gateway"], holder["process_id"], holder["connected"])
                     for holder in self.volume.get_info()["holders"]] == expected,
            f"the holders are {expected}")

    def wait_for_holders(self, *vms: ScriptedVm) -> None:
        expected = {vm.pid for vm in vms}
        self.cluster.wait_until(
            lambda: {holder["process_id"] for holder in self.volume.get_info()["holders"]}
            == expected, f"the holders are the processes {expected}")

    def wait_until_free(self) -> None:
        def is_free() -> bool:
            info = self.volume.get_info()
            return info["owner"] is None and not info["holders"]

        self.cluster.wait_until(is_free, "the volume has no owner")

    def find_waiting_reason(self, vm: ScriptedVm) -> str | None:
        return next((entry["reason"] for entry in self.volume.get_info()["waiting_vms"]
                     if entry["process_id"] == vm.pid), None)

    def wait_until_waiting(self, vm: ScriptedVm) -> str:
        """Returns the reason."""
        return self.cluster.wait_until(lambda: self.find_waiting_reason(vm),
                                       f"process {vm.pid} is waiting")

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
