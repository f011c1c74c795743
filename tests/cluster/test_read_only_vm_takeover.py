"""V8: `takeover` and `detach --force` take a volume from a read-only VM too."""

import pytest

from harness.known_issues import parametrize_trigger


@pytest.mark.parametrize("command", [("takeover", "--to", "gateway0", "--yes"),
                                     ("detach", "--force")], ids=["takeover", "detach"])
@parametrize_trigger("is_read_only", "no record names a read-only VM, so none is fenced")
def test_vm_does_not_get_the_volume_back(cluster, hosts, command, is_read_only):
    hosts.write_from_other_vm("a")
    vm = hosts.start_vm(options=["--read-only"] if is_read_only else [])
    assert vm.read(0) == "a"
    hosts.run_volume(*command)
    request = vm.submit_read(0)
    vm.assert_blocked(request)
    successor = hosts.start_vm()
    successor.write(0, "b")
    assert request not in vm.list_completions()
