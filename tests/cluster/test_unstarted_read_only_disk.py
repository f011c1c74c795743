"""V7: a gateway restart does not refuse a read-only disk whose queue has never started."""

import pytest

from harness.scripted_vm import ScriptedVm

pytestmark = [pytest.mark.cluster_options(gateways=2),
              pytest.mark.parametrize("front_end", ["vhost-user"])]


def is_connected(vm):
    return not any(device["filename"].startswith("disconnected:")
                   for device in vm.execute("query-chardev")
                   if device["label"].startswith("walbd-"))


@pytest.mark.parametrize("writer_gateway", ["gateway0", "gateway1"])
def test_read_only_disk_starts_after_a_gateway_restart(cluster, hosts, monkeypatch, writer_gateway):
    """gateway0 has a list of VMs only if it has served the writer."""
    hosts.write_from_other_vm("a", writer_gateway)
    with monkeypatch.context() as patch:
        patch.setattr(ScriptedVm, "start_driver", lambda _: None)
        vm = hosts.start_vm(options=["--read-only"])
    vm.execute("query-status")
    cluster.kill("gateway0")
    cluster.wait_until(lambda: not is_connected(vm), "QEMU has seen the disconnect")
    cluster.start("gateway0")
    # QEMU 7.2 never starts a device whose driver starts while its socket is disconnected.
    cluster.wait_until(lambda: is_connected(vm), "QEMU has reconnected")
    vm.start_driver()
    request = vm.submit_read(0)
    hosts.assert_request_completes(vm, request)
