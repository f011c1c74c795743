"""Closes and refusals of NBD connections, on real sockets."""

import socket
import time

import pytest

from harness.cluster import MIB
from harness.raw_nbd import (NBD_CMD_DISC, NBD_CMD_READ, RawNbdClient, connect_to_gateway,
                             encode_request)


def test_reply_waits_for_a_client_that_has_closed_its_sending_side(cluster, volume):
    client = RawNbdClient(connect_to_gateway(cluster), volume.name)
    client.stream.sendall(encode_request(NBD_CMD_READ, 0, 16 * MIB) + encode_request(NBD_CMD_DISC))
    client.stream.shutdown(socket.SHUT_WR)
    time.sleep(3)  # The gateway checks for a close every second.
    assert client.receive_reply(16 * MIB) == bytes(16 * MIB)
    assert client.stream.recv(1) == b""


@pytest.mark.parametrize("read_counts", [[1, 1], [2000]], ids=["unstarted", "at_request_limit"])
def test_volume_is_released_after_a_paused_connection_closes(cluster, volume, read_counts):
    cluster.run("volume", "set", volume.name, "--bandwidth", "64K")
    for index, read_count in enumerate(read_counts):
        client = RawNbdClient(connect_to_gateway(cluster), volume.name)
        if index == 0:
            client.read(0, 32 * MIB)  # The next request waits 512 s for the rate limit.
        client.stream.sendall(encode_request(NBD_CMD_READ, 0, 1) * read_count)
        time.sleep(0.5)
        client.stream.close()
    cluster.wait_until(lambda: "ending the session" in cluster.read_log("gateway0"),
                       "the session has ended")


def test_live_export_opens_after_the_connection_limit_was_reached(cluster, volume):
    vm = RawNbdClient(connect_to_gateway(cluster), f"{volume.name}@{volume.get_info()['id']}")
    vm.write(0, b"data")
    readers = [RawNbdClient(connect_to_gateway(cluster), f"{volume.name}@live") for _ in range(255)]
    with pytest.raises(AssertionError, match="maximum of 256 connections"):
        RawNbdClient(connect_to_gateway(cluster), f"{volume.name}@live")
    for reader in readers:
        reader.stream.sendall(encode_request(NBD_CMD_DISC))
        assert reader.stream.recv(1) == b""
    assert RawNbdClient(connect_to_gateway(cluster), f"{volume.name}@live").read(0, 4) == b"data"
