"""V16: `handover end` leaves a read-only source its disk if the destination has never run."""

import time

import pytest

from harness.scripted_vm import BLOCKED_SECONDS
from test_vm_switchover import start_handover


@pytest.mark.cluster_options(gateways=2)
@pytest.mark.parametrize("is_writable", [False, True])
def test_read_only_source_reads_after_a_cancelled_migration(hosts, is_writable):
    hosts.write_from_other_vm("a")
    hosts.run_volume("set", "--read-only")
    source = hosts.start_vm()
    source.read(0)
    if is_writable:
        hosts.run_volume("set", "--writable")
    hosts.run_volume("handover", "start", "--to", "gateway1")
    destination, _ = hosts.start_destination("gateway1")
    time.sleep(BLOCKED_SECONDS)
    source.read(0)
    hosts.run_volume("handover", "end")
    time.sleep(1)
    destination.kill()
    request = source.submit_read(0)
    assert source.wait_for(request) == "a"


@pytest.mark.cluster_options(gateways=2)
def test_destination_succeeds_a_read_only_source_after_the_end(hosts):
    hosts.write_from_other_vm("a")
    hosts.run_volume("set", "--read-only")
    source = hosts.start_vm()
    source.read(0)
    hosts.run_volume("set", "--writable")
    destination, uri = start_handover(hosts)
    source.migrate_to(destination, uri)
    assert destination.read(0) == "a"
    hosts.run_volume("handover", "end")
    time.sleep(BLOCKED_SECONDS)  # gateway1 notices the end of the handover.
    source.kill()
    assert destination.read(0) == "a"
