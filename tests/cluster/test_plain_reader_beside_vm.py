"""V7: a plain reader does not keep a running read-only VM from reconnecting."""

import pytest

from harness.volume import connect


@pytest.mark.parametrize("front_end", ["nbd"])
@pytest.mark.parametrize("restarts_gateway,option",
                         [(False, "--read-only"), (True, "--read-only"), (True, "--live")])
def test_read_only_vm_continues_beside_a_plain_reader(cluster, hosts, restarts_gateway, option):
    hosts.write_from_other_vm("a")
    hosts.run_volume("set", "--read-only")
    vm = hosts.start_vm()
    assert vm.read(0) == "a"
    if restarts_gateway:
        hosts.restart_gateway()
    with connect(hosts.get_uri(option, "--gateway", "gateway0")):
        request = vm.submit_read(0)
        hosts.assert_request_completes(vm, request)
