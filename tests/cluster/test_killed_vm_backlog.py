"""A VM starts after one was killed whose session has other clients or is read-only."""

import pytest

from harness.known_issues import parametrize_trigger

REQUEST_COUNT = 16  # QEMU's NBD client has at most this many requests in flight.


@pytest.mark.parametrize("front_end", ["nbd"])
@pytest.mark.parametrize("is_read_only", [False, True], ids=["live_reader", "read_only"])
@parametrize_trigger("is_limited", "journal/bug-killed_vm_backlog_in_shared_session.md")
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
