"""V13: a guest on NBD writes while a post-copy migration still transfers its memory."""

import pytest

from harness.cluster import MIB
from harness.known_issues import parametrize_trigger

pytestmark = [pytest.mark.cluster_options(gateways=2),
              pytest.mark.parametrize("front_end", ["nbd"])]


@parametrize_trigger("writes_in_post_copy", "the first write waits for the source's exit")
def test_post_copy_destination_writes(cluster, hosts, directory, writes_in_post_copy):
    source = hosts.start_owner()
    source.fill_memory()
    hosts.run_volume("handover", "start", "--to", "gateway1")
    destination = hosts.start_vm("gateway1", arguments=["-incoming", "defer"])
    try:
        for vm in source, destination:
            vm.execute("migrate-set-capabilities",
                       capabilities=[{"capability": "postcopy-ram", "state": True}])
    except AssertionError as error:
        pytest.skip(f"post-copy needs userfaultfd: {error}")
    uri = f"unix:{directory}/migration"
    destination.execute("migrate-incoming", uri=uri)
    source.execute("migrate-set-parameters", **{"max-postcopy-bandwidth": MIB})
    source.start_migration(uri, MIB)
    source.wait_for_migration("active")
    source.execute("migrate-start-postcopy")
    cluster.wait_until(lambda: destination.execute("query-status")["running"], "the guest runs")
    if writes_in_post_copy:
        request = destination.submit_write(0, "b")
        assert not hosts.wait_until_completed_or_waiting(destination, request)
        return
    source.execute("migrate-set-parameters", **{"max-postcopy-bandwidth": 1 << 40})
    for vm in source, destination:
        vm.wait_for_migration("completed")
    source.kill()
    destination.write(0, "b")
