"""The source's gateway restarts after a switchover whose report has had no quorum."""

import pytest

from harness.cluster import NODES
from harness.known_issues import parametrize_trigger
from test_vm_pre_copy import complete_migration, complete_read_in_pre_copy

pytestmark = [pytest.mark.cluster_options(gateways=2),
              pytest.mark.parametrize("front_end", ["vhost-user"])]


@parametrize_trigger("restarts_gateway", "journal/bugs/uncommitted_switchover_fences_destination.md")
def test_correct_destination_succeeds_the_source(cluster, hosts, restarts_gateway):
    source, destination, read = complete_read_in_pre_copy(cluster, hosts)
    cluster.pause(*NODES)
    complete_migration(source, destination)
    if destination.get_buffer_character(read) != "a":
        pytest.fail("the destination's read buffer is outdated")
    if restarts_gateway:
        cluster.kill("gateway0")
    cluster.resume(*NODES)
    if restarts_gateway:
        cluster.start("gateway0")
        hosts.wait_for_attachment("gateway0", source)
    source.kill()

    def get_process_id():
        return (hosts.volume.get_info()["attachment"] or {}).get("process_id")

    cluster.wait_until(lambda: get_process_id() != source.pid, "the source is released")
    assert get_process_id() == destination.pid
