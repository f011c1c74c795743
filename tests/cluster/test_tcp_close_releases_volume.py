"""N5: a session ends after its last TCP connection closes, although a request still waits."""

import socket
import time

import pytest

from harness.cluster import MIB
from harness.raw_nbd import NBD_CMD_DISC, NBD_CMD_READ, RawNbdClient, encode_request

pytestmark = pytest.mark.cluster_options(nbd_tcp=True)

READ_REQUEST = encode_request(NBD_CMD_READ, 0, 1)


@pytest.mark.xfail(raises=AssertionError, strict=False, reason="only a reply reveals the close")
@pytest.mark.parametrize("requests", [READ_REQUEST + encode_request(NBD_CMD_DISC),
                                      READ_REQUEST * 2000], ids=["disc", "at_request_limit"])
def test_volume_is_released_after_a_paused_tcp_connection_closes(cluster, volume, requests):
    cluster.run("volume", "set", volume.name, "--bandwidth", "64K")
    host, port = next(address for address in cluster.read_config("gateway0")["gateway"]["listen"]
                      if not address.startswith("unix:")).split(":")
    client = RawNbdClient(socket.create_connection((host, int(port))), volume.name)
    client.read(0, 32 * MIB)  # The next request waits 512 s for the rate limit.
    client.stream.sendall(requests)
    time.sleep(0.5)
    client.stream.close()
    time.sleep(16)
    assert volume.get_info()["owner"] is None
