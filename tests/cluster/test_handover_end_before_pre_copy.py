"""The handover ends before the first request in pre-copy, and the source's gateway restarts."""

import pytest

from test_source_without_ring import migrate_across_restart, read_byte_after_exit

pytestmark = [pytest.mark.cluster_options(gateways=2),
              pytest.mark.parametrize("front_end", ["vhost-user"])]


@pytest.mark.parametrize("ends_handover", [False, True])
def test_outdated_buffer_is_not_written(cluster, hosts, monkeypatch, ends_handover):
    pause = cluster.pause

    def end_handover_and_pause(*names):
        """The nodes are paused after the source's last write and before its read."""
        hosts.run_volume("handover", "end")
        pause(*names)

    if ends_handover:
        monkeypatch.setattr(cluster, "pause", end_handover_and_pause)
    source, destination, character = migrate_across_restart(cluster, hosts, resets_device=True)
    source.kill()
    destination.start_driver()
    destination.submit_write(0, character)
    assert read_byte_after_exit(cluster, hosts.volume, destination) == b"a"
