"""An operator who starts, migrates and fences VMs on one volume at random, and checks P7.

The model has one owner, whose requests must complete and return its guest's last write. Every
other VM has an outstanding write, which must not complete. Each check holds at any speed.
"""

import contextlib
import itertools
import random
import string
from dataclasses import dataclass
from typing import Callable, Iterator

from .attachments import VmHosts
from .cluster import NODES
from .scripted_vm import ScriptedVm, get_start_error

GATEWAYS = ("gateway0", "gateway1")
_MAX_FENCED_VM_COUNT = 3
_MAX_REQUEST_COUNT = 16  # A ScriptedVm has 32 requests between two reboots.


@dataclass
class TrackedVm:
    process: ScriptedVm
    gateway: str
    front_end: str
    blocked_request: int | None = None


class RandomVmOperator:
    def __init__(self, hosts: VmHosts, seed: int) -> None:
        self._hosts, self._cluster, self._name = hosts, hosts.cluster, hosts.volume.name
        self._random = random.Random(seed)
        self._characters = itertools.cycle(string.ascii_uppercase)
        self._expected_character = "\0"  # Of block 0.
        self._fenced_vms: list[TrackedVm] = []
        self._waiting_vm: TrackedVm | None = None  # It was started by mistake, on vhost-user.
        self._owner = self._start_vm(self._choose_gateway())
        self._check_model()

    def run_operation(self) -> None:
        self._run_one_of(self._write_across_gateway_crash, self._start_second_vm,
                         self._migrate_owner, self._migrate_owner, self._cancel_migration,
                         self._stop_owner, self._take_over_volume, self._detach_by_force,
                         self._replace_volume)
        while len(self._fenced_vms) > _MAX_FENCED_VM_COUNT:
            self._fenced_vms.pop(0).process.kill()
        if len(self._owner.process.list_completions()) >= _MAX_REQUEST_COUNT:
            self._reboot_owner()
        self._check_model()

    def _check_model(self) -> None:
        assert self._owner.process.read(0) == self._expected_character
        self._expected_character = next(self._characters)
        self._owner.process.write(0, self._expected_character)
        for vm in filter(None, [*self._fenced_vms, self._waiting_vm]):
            assert vm.blocked_request not in vm.process.list_completions(), vm

    # Operations. Each ends with an owner and without a handover.

    def _write_across_gateway_crash(self) -> None:
        self._expected_character = next(self._characters)
        request = self._owner.process.submit_write(0, self._expected_character)
        self._cluster.kill(self._owner.gateway)
        self._cluster.start(self._owner.gateway)
        self._owner.process.wait_for(request)

    def _start_second_vm(self) -> None:
        gateway = self._choose_gateway()
        if self._waiting_vm:
            self._configure_vm(gateway, "nbd")
            assert "is attached by" in get_start_error(self._hosts.get_arguments(gateway))
            return
        self._waiting_vm = self._submit_blocked_write(self._start_vm(gateway, "vhost-user"))
        self._hosts.wait_until_waiting(self._waiting_vm.process)

    def _migrate_owner(self) -> None:
        source = self._owner
        destination, uri = self._start_destination()
        self._check_model()
        is_paused = self._choose_flag("paused")
        if is_paused:
            source.process.execute("stop")
        source.process.migrate_to(destination.process, uri)
        restarted_name = self._inject_fault()
        source_exits_first = self._choose_flag("the source exits before the destination writes")
        if source_exits_first:
            source.process.kill()
            self._end_handover()
            self._inject_fault()
        destination.process.execute("cont")
        self._owner = destination
        is_source_alive = not source_exits_first
        # A restart of the source's gateway can lose the report of the switchover. A vhost-user
        # source that a restart has disconnected needs no report.
        if is_source_alive and (source.front_end == "nbd" or is_paused
                                or restarted_name == source.gateway):
            is_source_alive = self._write_without_switchover(
                source, must_wait=source.front_end == "nbd" or restarted_name is None)
        self._check_model()
        if is_source_alive:
            source.process.execute("cont")
            self._fenced_vms.append(self._submit_blocked_write(source))
        if not source_exits_first:
            self._end_handover()

    def _write_without_switchover(self, source: TrackedVm, must_wait: bool) -> bool:
        """Completes the destination's first write. Returns whether `source` is still alive."""
        destination = self._owner.process
        assert destination.read(0) == self._expected_character
        self._expected_character = next(self._characters)
        request = destination.submit_write(0, self._expected_character)
        source_exits = self._choose_flag("the source exits if the write waits")
        is_waiting = self._hosts.wait_until_completed_or_waiting(destination, request)
        print(f"  the write waits: {is_waiting}")
        assert is_waiting or not must_wait
        if is_waiting and source_exits:
            source.process.kill()
        elif is_waiting:
            self._hosts.run_volume("takeover", "--to", self._owner.gateway, "--yes")
        destination.wait_for(request)
        return not (is_waiting and source_exits)

    def _cancel_migration(self) -> None:
        destination, uri = self._start_destination()
        self._owner.process.start_migration(uri, bytes_per_second=1000)
        self._owner.process.wait_for_migration("active")
        self._inject_fault()
        self._owner.process.execute("migrate_cancel")
        self._owner.process.wait_for_migration("cancelled")
        destination.process.kill()
        self._check_model()
        self._end_handover()

    def _stop_owner(self) -> None:
        if self._choose_flag("unplug"):
            self._reboot_owner()  # A migrated VM learns its disk's slot.
            self._owner.process.unplug()
        else:
            with self._interrupt_owner():
                self._owner.process.kill()
        self._replace_owner(self._choose_gateway())

    def _take_over_volume(self) -> None:
        gateway = self._waiting_vm.gateway if self._waiting_vm else self._choose_gateway()
        self._fence_owner("takeover", "--to", gateway, "--yes")
        self._replace_owner(gateway)
        self._check_model()
        self._inject_fault()
        self._end_handover()

    def _detach_by_force(self) -> None:
        self._fence_owner("detach", "--force")
        self._replace_owner(self._choose_gateway())

    def _replace_volume(self) -> None:
        self._fence_owner("delete", "--yes", "--force")
        if self._waiting_vm:
            self._fenced_vms.append(self._waiting_vm)
        self._waiting_vm, self._expected_character = None, "\0"
        self._hosts.run_volume("create", "--size", "1M")
        self._replace_owner(self._choose_gateway())

    # Faults and mistaken commands. None changes who has the volume.

    def _inject_fault(self) -> str | None:
        """Returns the name of the process that it restarted, if any."""
        return self._run_one_of(self._restart_gateway, self._restart_gateway, self._restart_server,
                                self._run_refused_command, self._connect_plain_client)

    def _restart_gateway(self) -> str:
        gateway = self._choose_gateway()
        self._random.choice([self._cluster.kill, self._cluster.stop])(gateway)
        self._cluster.start(gateway)
        return gateway

    def _restart_server(self) -> str:
        self._hosts.volume.wait_until_healthy()
        name = self._random.choice([*NODES, "controller0"])
        self._cluster.stop(name)
        self._cluster.start(name)
        return name

    def _run_refused_command(self) -> None:
        command, *options = self._random.choice(
            [["delete", "--yes"], ["set", "--read-only"], ["export", "-"], ["detach"]])
        result = self._cluster.run("volume", command, self._name, *options, check=False)
        assert result.returncode == 1, result

    def _connect_plain_client(self) -> None:
        assert self._hosts.is_plain_client_refused("--gateway", self._choose_gateway())

    # Steps.

    def _configure_vm(self, gateway: str, front_end: str) -> None:
        self._hosts.run_volume("attach", "--to", gateway)
        self._hosts.front_end, self._hosts.has_id = front_end, not self._choose_flag("name only")

    def _start_vm(self, gateway: str, front_end: str | None = None) -> TrackedVm:
        front_end = front_end or self._random.choice(["nbd", "vhost-user"])
        self._configure_vm(gateway, front_end)
        vm = TrackedVm(self._hosts.start_vm(gateway), gateway, front_end)
        print(f"  started process {vm.process.pid} on {gateway}, {front_end}")
        return vm

    def _start_destination(self) -> tuple[TrackedVm, str]:
        gateway, self._hosts.front_end = self._choose_gateway(), self._owner.front_end
        self._hosts.run_volume("handover", "start", "--to", gateway)
        process, uri = self._hosts.start_destination(gateway)
        print(f"  started destination process {process.pid} on {gateway}")
        self._cluster.wait_until(lambda: self._hosts.volume.get_info()["destination"],
                                 "the destination is recorded")
        self._inject_fault()
        return TrackedVm(process, gateway, self._owner.front_end), uri

    def _reboot_owner(self) -> None:
        self._owner.process.execute("system_reset")
        self._owner.process.execute("query-status")  # The reset precedes the next command.
        self._owner.process.start_driver()

    def _end_handover(self) -> None:
        self._cluster.wait_until(lambda: not self._hosts.volume.get_info()["destination"],
                                 "only one VM is recorded")
        self._hosts.run_volume("handover", "end")

    def _fence_owner(self, *arguments: str) -> None:
        with self._interrupt_owner():
            self._hosts.run_volume(*arguments)
        self._fenced_vms.append(self._submit_blocked_write(self._owner))

    def _replace_owner(self, gateway: str) -> None:
        successor, self._waiting_vm = self._waiting_vm, None
        if successor:
            assert successor.blocked_request is not None
            self._hosts.run_volume("attach", "--to", successor.gateway)
            successor.process.wait_for(successor.blocked_request)
            self._expected_character = "x"
        else:
            self._hosts.wait_until_free()
        self._owner = successor or self._start_vm(gateway)

    @contextlib.contextmanager
    def _interrupt_owner(self) -> Iterator[None]:
        if self._choose_flag("the owner's gateway is down"):
            self._cluster.kill(self._owner.gateway)
            yield
            self._cluster.start(self._owner.gateway)
        else:
            with self._owner.process.suspend_process():
                yield

    def _submit_blocked_write(self, vm: TrackedVm) -> TrackedVm:
        vm.blocked_request = vm.process.submit_write(0, "x")
        return vm

    def _run_one_of(self, *functions: Callable[[], str | None]) -> str | None:
        function = self._random.choice(functions)
        print(function.__name__)
        return function()

    def _choose_flag(self, description: str) -> bool:
        is_chosen = self._random.random() < 0.5
        print(f"  {description}: {is_chosen}")
        return is_chosen

    def _choose_gateway(self) -> str:
        gateway = self._random.choice(GATEWAYS)
        print(f"  {gateway}")
        return gateway
