"""V16: `handover end` leaves a read-only source its disk if the destination has never run."""

import time

import pytest

from harness.known_issues import parametrize_trigger
from harness.scripted_vm import BLOCKED_SECONDS
from test_unfenced_waiting_destination import wait_for_completion


@pytest.mark.cluster_options(gateways=2)
@parametrize_trigger("is_writable", "the record omits the source, so the destination succeeds it")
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
    if is_writable:
        assert wait_for_completion(source, request)
    assert source.wait_for(request) == "a"
