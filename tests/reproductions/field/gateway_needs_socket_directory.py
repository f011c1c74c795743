"""A gateway that is started by hand exits if the directory of its socket is missing.

Its default, /run/walbd, is missing after each boot unless the systemd unit creates it.
Steps: start the gateway with a socket in a missing directory (an existing one with --control).
Expected: it creates the directory and serves.
Actual: it exits.
"""
from scenario import *

with Cluster() as cluster:
    cluster.stop("gateway0")
    socket_path = cluster.root + ("" if IS_CONTROL else "/run") + "/nbd.sock"
    cluster.edit("gateway0", r"(?m)^listen = .*", f'listen = ["unix:{socket_path}"]')
    gateway = cluster.serve("gateway", "gateway0")
    assert wait_for(lambda: gateway.poll() is not None or os.path.exists(socket_path), 60)
    expect(gateway.poll() is None, "the gateway runs:\n" + cluster.log("gateway0", 1))
finish("missing socket directory")
