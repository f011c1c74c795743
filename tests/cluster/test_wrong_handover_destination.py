"""P7: a QEMU other than the intended destination opens a volume under its handover."""

import os
import shutil

import pytest

from harness.known_issues import parametrize_trigger
from test_vm_handover import restore_vm, save_vm
from test_vm_switchover import start_recorded_destination

pytestmark = [pytest.mark.cluster_options(gateways=2),
              pytest.mark.parametrize("front_end", ["vhost-user"])]


class WrongDestinationError(Exception):
    """A handover has passed the volume to a VM other than the migration's destination."""


def start_destination_after(hosts, other_vm):
    """Waits until gateway1 has recorded or refused `other_vm`. Returns a VM and its URI."""
    def is_recorded_or_refused():
        info = hosts.volume.get_info()
        return info["destination"] or any("attached by" in entry["reason"]
                                          for entry in info["waiting_vms"])

    hosts.cluster.wait_until(is_recorded_or_refused,
                             f"process {other_vm.pid} is recorded or refused")
    destination, uri = hosts.start_destination("gateway1")
    hosts.cluster.wait_until(lambda: hosts.volume.get_info()["destination"], "one is recorded")
    return destination, uri


def assert_only_destination_writes(hosts, destination, other_vm):
    other_write = other_vm.submit_write(0, "x")
    destination_write = destination.submit_write(0, "c")
    hosts.cluster.wait_until(lambda: other_write in other_vm.list_completions()
                             or destination_write in destination.list_completions(),
                             "one write completes")
    if other_write in other_vm.list_completions():
        destination.assert_blocked(destination_write)
        raise WrongDestinationError(f"process {other_vm.pid} writes, and {destination.pid} waits")
    other_vm.assert_blocked(other_write)
    assert destination.read(0) == "c"


@parametrize_trigger("is_outdated_guest_first", "a handover names a gateway, not a process",
                     WrongDestinationError)
def test_handover_refuses_an_outdated_guest(hosts, directory, is_outdated_guest_first):
    save_vm(hosts, hosts.start_owner(), directory)
    source = hosts.start_owner()
    source.write(0, "b")
    hosts.run_volume("handover", "start", "--to", "gateway1")
    if is_outdated_guest_first:
        outdated_vm = restore_vm(hosts, directory, "gateway1")
        destination, uri = start_destination_after(hosts, outdated_vm)
    else:
        destination, uri = start_recorded_destination(hosts)
        outdated_vm = restore_vm(hosts, directory, "gateway1")
    source.migrate_to(destination, uri)
    source.kill()
    assert_only_destination_writes(hosts, destination, outdated_vm)


@parametrize_trigger("is_renamed", "a process that is not recognized as QEMU may be incoming",
                     WrongDestinationError)
def test_handover_refuses_a_booting_vm(hosts, directory, monkeypatch, is_renamed):
    source = hosts.start_owner()
    hosts.run_volume("handover", "start", "--to", "gateway1")
    qemu_path = shutil.which("qemu-system-x86_64")
    program_name = "emulator" if is_renamed else qemu_path
    wrapper_path = directory / "qemu-system-x86_64"
    wrapper_path.write_text(f'#!/bin/bash\nexec -a {program_name} {qemu_path} "$@"\n')
    wrapper_path.chmod(0o755)
    with monkeypatch.context() as patch:
        patch.setenv("PATH", str(directory), prepend=os.pathsep)
        booting_vm = hosts.start_vm("gateway1")
    destination, uri = start_destination_after(hosts, booting_vm)
    source.migrate_to(destination, uri)
    source.kill()
    assert_only_destination_writes(hosts, destination, booting_vm)
