"""safe-to-stop relies on a store that missed the format switch, and counts for no quorum.

Steps: a cluster of 0.1 is upgraded. node0 loses its connection to etcd a few seconds before the
switch, so its store stays at version 1. A client keeps using the volume. `safe-to-stop node1` is
run, and node1 is stopped if it exits 0.
Expected: the client's I/O continues.
Actual: status is `ok`, safe-to-stop exits 0, and the I/O waits until node1 returns.
--control does not cut node0 off.
"""
from harness import *
import socket


def forward_connections(listener, target_port):
    def copy_bytes(source, target):
        try:
            while data := source.recv(65536):
                target.sendall(data)
        except OSError:
            pass

    while True:
        client_socket, server_socket = listener.accept()[0], socket.create_connection(
            ("127.0.0.1", target_port)
        )
        for pair in ((client_socket, server_socket), (server_socket, client_socket)):
            threading.Thread(target=copy_bytes, args=pair, daemon=True).start()


with Cluster(journal="8M", store="256M", start=False, executable=WALBD_0_1) as c:
    threading.Thread(
        target=forward_connections,
        args=(socket.create_server(("127.0.0.1", 18900)), 18000),
        daemon=True,
    ).start()
    c.edit("node0", ":18000", ":18900")
    c.up()
    c.create("v", "16M")
    c.executable = WALBD
    for name in [*c.nodes, "gateway0", "controller0"]:
        c.stop(name)
        assert c.start(name)
    client = Client(c, "v").go()
    time.sleep(8)
    if not IS_CONTROL:
        firewall("tcp dport 18900 drop")
    assert wait_for(lambda: c.status()["format"]["version"] >= 2, 15)
    time.sleep(12)
    c.show()
    assert client.progresses()
    result = c.cli("node", "safe-to-stop", "node1")
    note(result.text)
    if result.returncode == 0:
        c.stop("node1")
        expect(client.progresses(20), "I/O continues without node1")
        note("gateway log:\n" + c.log("gateway0", 1), "\nhealth:", c.status()["health"])
        assert c.start("node1")
    client.intact()
finish("a volume is usable after safe-to-stop")
