"""By default, a same-host connection to a store is not protected after its handshake.

Steps: node0 advertises the port of a local TCP forwarder, as with a tunnel. A client writes a
block. --control sets encrypt_local.
Expected: the forwarder sees only ciphertext.
Actual: it sees the block, so it could also change it.
"""
import socket

from scenario import *

forwarded_data = bytearray()


def forward_stream(source, destination):
    while data := source.recv(MIB):
        forwarded_data.extend(data)
        destination.sendall(data)
    destination.shutdown(socket.SHUT_WR)


def forward_connections(listener, port):
    while True:
        client, server = listener.accept()[0], socket.socket()
        if server.connect_ex(("127.0.0.1", port)) == 0:
            for streams in (client, server), (server, client):
                threading.Thread(target=forward_stream, args=streams, daemon=True).start()
        else:
            client.close()


with Cluster(start=False) as cluster:
    for name in cluster.nodes if IS_CONTROL else []:
        cluster.edit(name, r"\[cluster\]", "[cluster]\nencrypt_local = true")
    listener = socket.create_server(("127.0.0.1", 19000))
    threading.Thread(
        target=forward_connections, args=(listener, cluster.port("node0")), daemon=True
    ).start()
    cluster.edit("node0", r"(?m)^(listen = .*)", r'\1\nadvertise = "127.0.0.1:19000"')
    cluster.up()
    cluster.create("volume")
    cluster.stop("node2")
    write_block(cluster, "volume", 0, "guest data")
    expect(make_block("guest data")[:64] not in forwarded_data, "the block is encrypted")
finish("same-host connection")
