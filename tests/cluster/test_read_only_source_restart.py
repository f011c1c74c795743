"""V17: a read-only source's gateway restarts after `handover end`, and no migration has run."""

import time

import pytest

from harness.known_issues import parametrize_trigger
from harness.scripted_vm import BLOCKED_SECONDS


@pytest.mark.cluster_options(gateways=2)
@pytest.mark.parametrize("front_end", ["vhost-user"])
@parametrize_trigger("restarts_gateway", "journal/bugs/restart_displaces_read_only_source.md")
def test_read_only_source_keeps_its_disk(cluster, hosts, restarts_gateway):
    hosts.write_from_other_vm("a")
    hosts.run_volume("set", "--read-only")
    source = hosts.start_vm()
    source.read(0)
    hosts.run_volume("set", "--writable")
    hosts.run_volume("handover", "start", "--to", "gateway1")
    destination, _ = hosts.start_destination("gateway1")
    cluster.wait_until(lambda: hosts.volume.get_info()["destination"], "it is recorded")
    source.read(0)
    hosts.run_volume("handover", "end")
    time.sleep(BLOCKED_SECONDS)  # gateway1 notices the end of the handover.
    if restarts_gateway:
        hosts.restart_gateway()
    time.sleep(BLOCKED_SECONDS)
    destination.kill()
    hosts.assert_request_completes(source, source.submit_read(0))
