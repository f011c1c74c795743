"""What the gateway concludes from a client's process."""

import contextlib
import itertools
import os
import resource

import pytest

from harness.raw_nbd import connect_to_gateway
from harness.scripted_vm import ScriptedVm

pytestmark = [pytest.mark.cluster_options(gateways=2),
              pytest.mark.parametrize("front_end", ["nbd"])]


def test_migrated_vm_that_hot_plugs_a_disk_is_no_destination(hosts, directory):
    path, export_name = hosts.get_nbd_export()
    owner = hosts.start_owner("gateway1")
    vm = ScriptedVm(directory, ["-incoming", f"unix:{directory}/migration"])
    with contextlib.ExitStack() as stack:
        stack.callback(vm.kill)
        hosts.run_volume("handover", "start", "--to", "gateway0")
        assert "Denied by server" in (vm.add_nbd_node("disk", path, export_name) or "")
        hosts.run_volume("handover", "end")
        owner.kill()
        hosts.wait_until_free()
        assert vm.add_nbd_node("disk", path, export_name) is None


def test_migrated_vm_plugs_its_disk_again_without_a_handover(hosts):
    source = hosts.start_owner("gateway1")
    hosts.run_volume("handover", "start", "--to", "gateway0")
    vm, uri = hosts.start_destination("gateway0")
    source.migrate_to(vm, uri)
    source.kill()
    hosts.run_volume("handover", "end")
    vm.start_driver()
    vm.unplug()
    for _ in range(2):
        hosts.write_from_other_vm("b")
        assert vm.add_nbd_node("disk", *hosts.get_nbd_export()) is None
        vm.delete_node("disk")


def test_fenced_vm_is_no_plain_client_at_the_open_file_limit(cluster, hosts):
    hosts.has_id = False
    fenced_vm = hosts.start_owner()
    hosts.run_volume("detach", "--force")
    hosts.write_from_other_vm("b")
    pid = cluster.get_pid("gateway0")
    # The gateway accepts no connection into its highest descriptors, so the free one is lower.
    descriptor_count = len(os.listdir(f"/proc/{pid}/fd"))
    idle_streams = [connect_to_gateway(cluster) for _ in range(descriptor_count)]
    assert all(stream.recv(1) for stream in idle_streams)
    used = set(map(int, os.listdir(f"/proc/{pid}/fd")))
    first_free = next(number for number in itertools.count() if number not in used)
    limits = resource.prlimit(pid, resource.RLIMIT_NOFILE)
    resource.prlimit(pid, resource.RLIMIT_NOFILE, (first_free, limits[1]))
    idle_streams[0].close()
    request = fenced_vm.submit_write(0, "x")
    fenced_vm.assert_blocked(request)
    resource.prlimit(pid, resource.RLIMIT_NOFILE, limits)
    fenced_vm.assert_blocked(request)
    assert hosts.read_block(0) == "b"
