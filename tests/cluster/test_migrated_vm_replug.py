"""V11: a VM that arrived by a migration can plug a free volume as a new disk."""

import pytest

from harness.volume import connect

pytestmark = [pytest.mark.parametrize("front_end", ["nbd"])]


@pytest.mark.parametrize("has_refused_plug", [False, True], ids=["control", "trigger"])
def test_migrated_vm_plugs_its_disk_after_a_refusal(hosts, has_refused_plug):
    source = hosts.start_owner()
    hosts.run_volume("handover", "start", "--to", "gateway0")
    vm, uri = hosts.start_destination("gateway0")
    source.migrate_to(vm, uri)
    source.kill()
    vm.write(0, "b")
    hosts.run_volume("handover", "end")
    path, export_name = hosts.get_nbd_export()
    vm.unplug()
    hosts.wait_until_free()
    with connect(hosts.get_uri("--read-only")):  # A backup.
        if has_refused_plug:
            assert vm.add_nbd_node("early", path, export_name)
    hosts.wait_until_free()
    errors = [vm.add_nbd_node(f"disk{index}", path, export_name + suffix)
              for index, suffix in enumerate(["", "+1"])]
    assert None in errors
