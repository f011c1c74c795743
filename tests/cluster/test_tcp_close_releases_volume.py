"""N5: a session ends after its last TCP connection closes, although a request still waits."""

import socket
import time

import pytest

from harness.cluster import MIB, NODES
from harness.processes import wait_until
from harness.raw_nbd import NBD_CMD_DISC, NBD_CMD_READ, RawNbdClient, encode_request

pytestmark = pytest.mark.cluster_options(nbd_tcp=True)

READ_REQUEST = encode_request(NBD_CMD_READ, 0, 1)


def connect_over_tcp(cluster, volume):
    host, port = next(address for address in cluster.read_config("gateway0")["gateway"]["listen"]
                      if not address.startswith("unix:")).split(":")
    return RawNbdClient(socket.create_connection((host, int(port))), volume.name)


def test_reply_reaches_a_client_that_has_closed_its_sending_side(cluster, volume):
    client = connect_over_tcp(cluster, volume)
    cluster.pause(*NODES)
    client.stream.sendall(READ_REQUEST + encode_request(NBD_CMD_DISC))
    client.stream.shutdown(socket.SHUT_WR)
    time.sleep(3)  # The gateway checks for a close every second.
    cluster.resume(*NODES)
    assert client.receive_reply(1) == bytes(1)


@pytest.mark.parametrize("requests", [READ_REQUEST + encode_request(NBD_CMD_DISC),
                                      READ_REQUEST * 2000], ids=["disc", "at_request_limit"])
def test_volume_is_released_after_a_paused_tcp_connection_closes(cluster, volume, requests):
    cluster.run("volume", "set", volume.name, "--bandwidth", "64K")
    client = connect_over_tcp(cluster, volume)
    client.read(0, 32 * MIB)  # The next request waits 512 s for the rate limit.
    client.stream.sendall(requests)
    time.sleep(0.5)
    client.stream.close()
    # After 60 s, the client's kernel would answer a keepalive with a reset.
    wait_until(lambda: volume.get_info()["owner"] is None, "the volume is released",
               timeout_seconds=45)
