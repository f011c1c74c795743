"""A VM migrates or is killed while its requests wait for the volume's rate limit."""

import pytest

pytestmark = pytest.mark.cluster_options(gateways=2)

WRITE_COUNT = 16  # QEMU's NBD client has at most this many requests in flight.


def submit_writes(vm):
    """Returns once the first has completed. QEMU would merge writes of adjacent blocks."""
    requests = [vm.submit_write(2 * index, "b") for index in range(WRITE_COUNT)]
    vm.wait_for(requests[0])


@pytest.mark.parametrize("front_end", ["vhost-user", pytest.param("nbd", marks=pytest.mark.xfail(
    raises=AssertionError, strict=False, reason="journal/bugs/rate_limit_extends_downtime.md"))])
def test_switchover_does_not_wait_for_the_rate_limit(hosts):
    source = hosts.start_owner()
    hosts.run_volume("set", "--iops", "1")
    hosts.run_volume("handover", "start", "--to", "gateway1")
    destination, uri = hosts.start_destination("gateway1")
    submit_writes(source)
    source.migrate_to(destination, uri)
    downtime_seconds = source.execute("query-migrate")["downtime"] / 1000
    assert downtime_seconds < WRITE_COUNT / 2


@pytest.mark.parametrize("front_end", ["nbd"])
@pytest.mark.parametrize("is_limited", [False, True])
def test_vm_starts_after_the_owner_was_killed(hosts, is_limited):
    owner = hosts.start_owner()
    if is_limited:
        hosts.run_volume("set", "--iops", "1")
    submit_writes(owner)
    if not is_limited:
        owner.wait_for(WRITE_COUNT)  # A loaded machine could delay the writes like a limit.
    owner.kill()
    assert hosts.start_vm().read(0) == "b"
