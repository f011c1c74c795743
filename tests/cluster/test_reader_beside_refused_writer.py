"""A plain writer that a handover refuses shares its session with a plain reader."""

import time

import nbd
import pytest

from harness.known_issues import parametrize_trigger


@pytest.mark.cluster_options(gateways=2)
@pytest.mark.parametrize("front_end", ["nbd"])
@parametrize_trigger("connects_writer", "journal/bug-refused_writer_disconnects_reader.md")
def test_reader_stays_connected(hosts, connects_writer):
    hosts.write_from_other_vm("a")
    reader = nbd.NBD()
    reader.connect_uri(hosts.get_uri("--read-only", "--gateway", "gateway0"))
    hosts.run_volume("handover", "start", "--to", "gateway1")
    if connects_writer:
        hosts.is_plain_client_refused("--gateway", "gateway0")
        time.sleep(1)
    try:
        assert reader.pread(1, 0) == b"a"
    except nbd.Error as error:
        raise AssertionError("the reader was disconnected") from error
