"""`detach --force --from GATEWAY` does not close the plain client of a paused, unconfined gateway.

Steps: connect a plain client, pause its gateway, and restart the nodes. Detach the volume from that
gateway by force, and resume the gateway.

Expected: the client's connection closes.
Actual: the command succeeds, and the client's next write is acknowledged.
--control leaves out the restart.
"""
from scenario import *

with Cluster(journal="4M") as cluster:
    cluster.create("volume")
    handle = cluster.connect("volume")
    handle.pwrite(make_block("before"), 0)
    cluster.signal(signal.SIGSTOP, "gateway0")
    if not IS_CONTROL:
        cluster.stop("node0", "node1", "node2")
        assert cluster.start("node0", "node1", "node2")
    time.sleep(9)
    cluster.cli("volume", "detach", "volume", "--force", "--from", "gateway0", check=True)
    cluster.signal(signal.SIGCONT, "gateway0")
    result = within(20, lambda: handle.pwrite(make_block("after"), 0) or "acknowledged")
    expect(isinstance(result, nbd.Error), f"the old connection's write fails: {result!r}")
finish("forced detach from a paused gateway")
