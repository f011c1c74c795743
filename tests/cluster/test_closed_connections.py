"""A write of a closed NBD connection never replaces a write of a later connection (R11)."""

import re

import pytest

from harness.cluster import BLOCK_SIZE, MIB
from harness.raw_nbd import RawNbdClient, connect_to_gateway, encode_write
from harness.volume import connect

OLD_CONTENT = b"o" * BLOCK_SIZE
NEW_CONTENT = b"n" * BLOCK_SIZE


@pytest.mark.cluster_options(gateways=2)
def test_rate_limited_write_at_the_destination_of_a_canceled_handover(cluster, volume):
    cluster.run("volume", "set", volume.name, "--bandwidth", "4M")
    cluster.run("volume", "handover", "start", volume.name, "--to", "gateway1")
    destination = RawNbdClient(connect_to_gateway(cluster, "gateway1"), volume.name)
    destination.read(0, 32 * MIB)  # The next request waits 8 s for the rate limit.
    destination.stream.sendall(encode_write(0, OLD_CONTENT))
    destination.stream.close()
    with connect(volume.get_uri()) as source:
        source.pwrite(NEW_CONTENT, 0)
    cluster.run("volume", "handover", "end", volume.name)
    cluster.wait_until(
        lambda: re.search("detached|ending the session", cluster.read_log("gateway1")),
        "the destination's session has ended")
    with connect(volume.get_uri()) as source:
        assert source.pread(BLOCK_SIZE, 0) == NEW_CONTENT


@pytest.mark.xfail(strict=True, raises=AssertionError,
                   reason="the gateway cannot tell a stalled proxy from a second live connection")
def test_write_that_a_stalled_proxy_forwards_before_the_close(cluster, volume):
    """The test sends what the proxy would: the old connection's write and close come last."""
    old = RawNbdClient(connect_to_gateway(cluster), volume.name)
    new = RawNbdClient(connect_to_gateway(cluster), volume.name)
    new.write(0, OLD_CONTENT)
    new.write(0, NEW_CONTENT)
    old.stream.sendall(encode_write(0, OLD_CONTENT))
    old.stream.recv(16)
    old.stream.close()
    assert new.read(0, BLOCK_SIZE) == NEW_CONTENT
