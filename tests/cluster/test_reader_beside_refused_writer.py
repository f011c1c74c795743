"""A plain writer that a handover refuses shares its session with a plain reader."""

import time

import nbd
import pytest

pytestmark = [pytest.mark.cluster_options(gateways=2),
              pytest.mark.parametrize("front_end", ["nbd"])]


def connect_reader(hosts, gateway):
    reader = nbd.NBD()
    reader.connect_uri(hosts.get_uri("--read-only", "--gateway", gateway))
    return reader


@pytest.mark.parametrize("connects_writer", [False, True])
def test_reader_stays_connected(hosts, connects_writer):
    hosts.write_from_other_vm("a")
    reader = connect_reader(hosts, "gateway0")
    hosts.run_volume("handover", "start", "--to", "gateway1")
    if connects_writer:
        assert hosts.is_plain_client_refused("--gateway", "gateway0")
        time.sleep(1)
    assert reader.pread(1, 0) == b"a"

    hosts.run_volume("handover", "end")
    writer = nbd.NBD()
    writer.connect_uri(hosts.get_uri("--gateway", "gateway0"))
    writer.pwrite(b"b", 0)
    assert reader.pread(1, 0) == b"b"


def test_reader_at_the_destination_stays_connected(hosts):
    hosts.write_from_other_vm("a")
    source = hosts.start_vm(options=["--read-only"])
    hosts.run_volume("handover", "start", "--to", "gateway1")
    reader = connect_reader(hosts, "gateway1")
    assert hosts.is_plain_client_refused("--gateway", "gateway1")
    time.sleep(1)
    assert reader.pread(1, 0) == b"a"
    assert source.read(0) == "a"
