"""QEMU exits on SIGTERM, although it flushes an NBD disk whose volume it has lost."""

import pytest

pytestmark = [pytest.mark.cluster_options(gateways=2),
              pytest.mark.parametrize("front_end", ["nbd"])]


@pytest.mark.parametrize("is_fenced", [False, True], ids=["attached", "fenced"])
def test_source_exits_after_the_destination_has_submitted_a_write(hosts, qemu_version, is_fenced):
    source = hosts.start_owner()
    hosts.run_volume("handover", "start", "--to", "gateway1")
    destination, uri = hosts.start_destination("gateway1")
    source.migrate_to(destination, uri)
    request = destination.submit_write(0, "b")
    if is_fenced:
        hosts.confirm_nbd_migration("gateway1")
        destination.wait_for(request)
    source.terminate_process()
    destination.wait_for(request)
    hosts.run_volume("handover", "end")
    assert destination.read(0) == "b"


def test_fenced_vm_can_pause_but_not_write(hosts, qemu_version):
    vm = hosts.start_owner()
    hosts.run_volume("detach", "--force")
    hosts.restart_gateway()
    assert "Denied" in vm.add_nbd_node("second", *hosts.get_nbd_export())
    vm.execute("stop")
    vm.execute("cont")
    vm.assert_blocked(vm.submit_write(0, "x"), vm.submit_read(0))
    assert hosts.read_block(0) == "a"
