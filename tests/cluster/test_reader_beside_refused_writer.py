"""A plain writer that a handover refuses shares its session with a plain reader."""

import contextlib
import time

import nbd
import pytest

from harness.cluster import NODES
from harness.known_issues import parametrize_trigger

# Shorter than the 2 s for which the gateway retries a refused attach.
HANDSHAKE_POLL_SECONDS = 0.5

pytestmark = [pytest.mark.cluster_options(gateways=2),
              pytest.mark.parametrize("front_end", ["nbd"])]


def connect_reader(hosts, gateway):
    reader = nbd.NBD()
    reader.connect_uri(hosts.get_uri("--read-only", "--gateway", gateway))
    return reader


def start_handshake(uri):
    """Returns a handle whose handshake has completed or has run for HANDSHAKE_POLL_SECONDS."""
    handle = nbd.NBD()
    handle.aio_connect_uri(uri)
    deadline = time.monotonic() + HANDSHAKE_POLL_SECONDS
    with contextlib.suppress(nbd.Error):
        while handle.aio_is_connecting() and time.monotonic() < deadline:
            handle.poll(50)
    return handle


def finish_handshake(cluster, handle):
    """Returns whether the gateway has admitted `handle`."""
    def poll_handshake():
        with contextlib.suppress(nbd.Error):
            handle.poll(50)
        return not handle.aio_is_connecting()

    cluster.wait_until(poll_handshake, "the handshake ends")
    return handle.aio_is_ready()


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


@pytest.mark.parametrize("is_writer_first", [False, True], ids=["reader_first", "writer_first"])
@parametrize_trigger("connects_writer", "journal/bugs/refused_writer_disconnects_reader.md")
def test_connecting_reader_is_admitted(cluster, hosts, is_writer_first, connects_writer):
    hosts.write_from_other_vm("a")
    reader_uri = hosts.get_uri("--read-only", "--gateway", "gateway0")
    writer_uris = [hosts.get_uri("--gateway", "gateway0")] if connects_writer else []
    hosts.run_volume("handover", "start", "--to", "gateway1")
    if is_writer_first:
        *writers, reader = map(start_handshake, [*writer_uris, reader_uri])
    else:
        cluster.pause(*NODES)  # Delays the reader's attach.
        reader, *writers = map(start_handshake, [reader_uri, *writer_uris])
        cluster.resume(*NODES)
    if any(finish_handshake(cluster, writer) for writer in writers):
        pytest.fail("the handover has admitted a plain writer")  # Not the expected failure.
    assert finish_handshake(cluster, reader), "the reader was refused"
    assert reader.pread(1, 0) == b"a"
