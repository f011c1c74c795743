"""A VM starts after one was killed whose session has other clients or is read-only."""

import pytest

REQUEST_COUNT = 16  # QEMU's NBD client has at most this many requests in flight.


@pytest.mark.parametrize("front_end", ["nbd"])
@pytest.mark.parametrize("is_read_only", [False, True], ids=["live_reader", "read_only"])
@pytest.mark.parametrize("is_limited", [False, True])
def test_vm_starts_after_a_killed_one(hosts, is_read_only, is_limited):
    hosts.write_from_other_vm("a")
    vm = hosts.start_vm(options=["--read-only"] if is_read_only else [])
    if not is_read_only:
        hosts.start_vm(options=["--live"])
    if is_limited:
        hosts.run_volume("set", "--iops", "1")
    # QEMU would merge reads of adjacent blocks.
    requests = [vm.submit_read(2 * index) for index in range(REQUEST_COUNT)]
    for request in requests[:1] if is_limited else requests:
        vm.wait_for(request)
    vm.kill()
    assert hosts.start_vm().read(0) == "a"


@pytest.mark.parametrize("front_end", ["nbd"])
def test_queued_writes_do_not_run_after_the_next_vm_has_started(hosts):
    vm = hosts.start_owner()
    hosts.start_vm(options=["--live"])
    hosts.run_volume("set", "--iops", "1")
    indexes = range(0, 2 * REQUEST_COUNT, 2)
    requests = [vm.submit_write(index, "b") for index in indexes]
    vm.wait_for(requests[0])
    vm.kill()
    next_vm = hosts.start_vm()
    next_vm.write(indexes[-1], "c")
    hosts.run_volume("set", "--iops", "0")
    assert next_vm.read(0) == "b"
    assert next_vm.read(indexes[-1]) == "c"
