"""Idle clients use up the file descriptors that a gateway needs for its store connections.

Steps: limit the gateway to 128 descriptors, open 200 idle connections (none with --control),
restart two nodes in turn, and write.
Expected: the write completes.
Actual: it waits until the idle connections close.
"""
import resource
import socket

from scenario import *

with Cluster() as cluster:
    cluster.create("volume")
    client = Client(cluster, "volume", 256).fill()
    resource.prlimit(cluster.pid("gateway0"), resource.RLIMIT_NOFILE, (128, 128))
    sockets = [socket.socket(socket.AF_UNIX) for _ in range(0 if IS_CONTROL else 200)]
    for idle_socket in sockets:
        idle_socket.connect(cluster.path("gateway0", "nbd.sock"))
    for node in cluster.nodes[:2]:
        cluster.stop(node)
        assert cluster.start(node)
    expect(within(5, lambda: client.write(0, 1)) is True, "the write completes")
finish("descriptor limit")
