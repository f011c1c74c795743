"""An operator who starts, migrates and fences VMs on one volume at random, and checks P7.

The model has one owner, whose requests must complete and return its guest's last write. Every
other VM has an outstanding write, which must not succeed. Each check holds at any speed.
"""

import contextlib
import itertools
import random
import string
import time
from collections import Counter
from dataclasses import dataclass
from typing import Callable, Iterator

from .attachments import VmHosts
from .cluster import NODES
from .scripted_vm import ScriptedVm, get_start_error

GATEWAYS = ("gateway0", "gateway1")
_MAX_FENCED_VM_COUNT = 3
_MAX_REQUEST_COUNT = 14  # A ScriptedVm has 32 requests between two reboots.


@dataclass
class TrackedVm:
    process: ScriptedVm
    gateway: str
    front_end: str
    blocked_request: int | None = None


class RandomVmOperator:
    def __init__(self, hosts: VmHosts, seed: int, front_end: str | None = None) -> None:
        """`front_end` is that of the first VM. By default it is random."""
        self.migration_counts: Counter[str | None] = Counter()  # By final status.
        self._migration_seconds = 0.2  # Of the last undisturbed one. It aims the faults.
        self._hosts, self._cluster, self._name = hosts, hosts.cluster, hosts.volume.name
        self._random = random.Random(seed)
        self._characters = itertools.cycle(string.ascii_uppercase)
        self._expected_character = "\0"  # Of block 0.
        self._fenced_vms: list[TrackedVm] = []
        self._waiting_vm: TrackedVm | None = None  # It was started by mistake, on vhost-user.
        self._owner = self._start_vm(self._choose_gateway(), front_end)
        self._check_model()

    def run_operation(self) -> None:
        self._run_one_of(self._write_across_gateway_crash, self._start_second_vm,
                         self._migrate_owner, self._migrate_owner, self._stop_owner,
                         self._take_over_volume, self._detach_by_force, self._replace_volume)
        self._finish_operation()

    def run_migration(self) -> None:
        self._migrate_owner()
        self._finish_operation()

    def _finish_operation(self) -> None:
        self._check_model()
        while len(self._fenced_vms) > _MAX_FENCED_VM_COUNT:
            self._fenced_vms.pop(0).process.kill()
        if len(self._owner.process.list_completions()) >= _MAX_REQUEST_COUNT:
            self._reboot_owner()

    def _check_model(self) -> None:
        assert self._owner.process.read(0) == self._expected_character
        self._expected_character = next(self._characters)
        self._owner.process.write(0, self._expected_character)
        for vm in filter(None, [*self._fenced_vms, self._waiting_vm]):
            assert vm.blocked_request is not None
            assert not vm.process.has_succeeded(vm.blocked_request), vm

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
        """The migration completes or leaves the source running, and one VM continues."""
        source = self._owner
        gateway, self._hosts.front_end = self._choose_gateway(), source.front_end
        self._hosts.run_volume("attach", "--to", gateway)
        process, uri = self._hosts.start_destination(gateway)
        destination = TrackedVm(process, gateway, source.front_end)
        print(f"  started destination process {process.pid} on {gateway}")
        self._check_model()

        source.process.start_migration(uri, bytes_per_second=1000)
        source.process.wait_for_migration("active")
        self._expected_character = next(self._characters)
        pending_write = source.process.submit_write(0, self._expected_character)
        disturbance = self._random.choice(
            ["none", "cancel", "fault_in_pre_copy", "kill_at_switchover", "kill_at_switchover"])
        print(f"  {disturbance}")
        if disturbance == "fault_in_pre_copy":
            self._inject_fault()
        source.process.set_bandwidth()
        if disturbance in ("cancel", "kill_at_switchover"):
            time.sleep(self._random.uniform(0, 2 * self._migration_seconds))
        if disturbance == "cancel":
            source.process.execute("migrate_cancel")
        elif disturbance == "kill_at_switchover":
            self._hosts.restart_gateway(self._choose_gateway())
        start_time = time.monotonic()
        status = source.process.wait_for_migration_end()
        print(f"  {status}")
        self.migration_counts[status] += 1
        if disturbance == "none":
            assert status == "completed", source.process.read_errors()
            self._migration_seconds = time.monotonic() - start_time

        if status == "completed":
            self._choose_survivor(source, destination, pending_write)
        else:
            destination.process.kill()
            self._cluster.wait_until(source.process.is_running, "the source runs")
            source.process.wait_for(pending_write)

    def _choose_survivor(self, source: TrackedVm, destination: TrackedVm,
                         pending_write: int) -> None:
        destination.process.wait_for_migration("completed")
        assert destination.process.has_succeeded(pending_write)
        assert destination.process.read(0) == self._expected_character
        if self._choose_flag("a fault follows the switchover"):
            self._inject_fault()
        if self._choose_flag("the source exits"):
            source.process.kill()
            self._owner = destination
            return

        source.process.execute("cont")
        vms = self._random.sample([source, destination], 2)
        writes = [(vm, character, vm.process.submit_write(0, character))
                  for vm, character in zip(vms, self._characters)]
        self._owner, self._expected_character, _ = self._cluster.wait_until(
            lambda: next((write for write in writes if write[0].process.has_succeeded(write[2])),
                         None), "one write succeeds")
        loser, _, request = next(write for write in writes if write[0] is not self._owner)
        loser.blocked_request = request
        print(f"  process {self._owner.process.pid} has written first")
        self._fenced_vms.append(loser)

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
        self._hosts.run_volume("handover", "end")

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

    def _inject_fault(self) -> None:
        self._run_one_of(self._restart_gateway, self._restart_gateway, self._restart_server,
                         self._run_refused_command, self._connect_plain_client)

    def _restart_gateway(self) -> None:
        gateway = self._choose_gateway()
        self._random.choice([self._cluster.kill, self._cluster.stop])(gateway)
        self._cluster.start(gateway)

    def _restart_server(self) -> None:
        self._hosts.volume.wait_until_healthy()
        name = self._random.choice([*NODES, "controller0"])
        self._cluster.stop(name)
        self._cluster.start(name)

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

    def _reboot_owner(self) -> None:
        self._owner.process.execute("system_reset")
        self._owner.process.execute("query-status")  # The reset precedes the next command.
        self._owner.process.start_driver()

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

    def _run_one_of(self, *functions: Callable[[], None]) -> None:
        function = self._random.choice(functions)
        print(function.__name__)
        function()

    def _choose_flag(self, description: str) -> bool:
        is_chosen = self._random.random() < 0.5
        print(f"  {description}: {is_chosen}")
        return is_chosen

    def _choose_gateway(self) -> str:
        gateway = self._random.choice(GATEWAYS)
        print(f"  {gateway}")
        return gateway
