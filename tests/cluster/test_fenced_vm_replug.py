"""V8: every new NBD disk of a fenced VM is refused. QEMU reads a disk when it adds the device, and
stops its guest and its monitor until that read completes."""

import pytest

pytestmark = pytest.mark.parametrize("front_end", ["nbd"])


@pytest.mark.parametrize("attempt_count", [1, 2])
def test_repeated_plug_of_a_detached_volume_is_refused(hosts, qemu_version, attempt_count):
    vm = hosts.start_owner()
    hosts.run_volume("detach", "--force")
    vm.unplug()
    errors = [vm.add_nbd_node(f"disk{index}", *hosts.get_nbd_export())
              for index in range(attempt_count)]
    assert None not in errors
