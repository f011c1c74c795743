"""V11: a VM that arrived by a migration can plug its vhost-user disk again."""

import pytest


@pytest.mark.cluster_options(gateways=2)
@pytest.mark.parametrize("front_end", ["vhost-user"])
def test_migrated_vm_plugs_its_disk_again(hosts):
    source = hosts.start_owner()
    hosts.run_volume("handover", "start", "--to", "gateway1")
    vm, uri = hosts.start_destination("gateway1")
    source.migrate_to(vm, uri)
    source.kill()
    hosts.run_volume("handover", "end")
    vm.write(0, "b")
    vm.unplug()
    hosts.wait_until_free()
    name = f"walbd-{hosts.volume.name}"
    vm.execute("device_add", driver="vhost-user-blk-pci", id=name, chardev=name)
    vm.start_driver()
    hosts.assert_request_completes(vm, vm.submit_write(0, "c"))
