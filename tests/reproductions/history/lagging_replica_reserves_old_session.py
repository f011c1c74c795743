"""After a crash of the nodes, an unforced `volume delete` removes a connected client's volume.

Steps: a client writes and disconnects. Kill node2. A second client connects and writes. Kill node0
and node1. Start node0 and node2, and run `volume delete`. The gateway is paused until 3 s after
that start, as it would wait for its silence timeout after a power cut.

Expected: the client has 7 s to return, so the deletion is refused.
Actual: node2 refuses the client until its reservation ends, and the deletion then succeeds.
--control kills node2 after the second client has connected.
--no-controller stops the controller, whose maintenance epoch makes the session probe again.
"""
from scenario import *

with Cluster(journal="4M") as cluster:
    cluster.create("volume")
    write_block(cluster, "volume", 0, "first client")
    time.sleep(3)
    if "--no-controller" in sys.argv:
        cluster.stop("controller0")
    if not IS_CONTROL:
        cluster.kill("node2")
    handle = cluster.connect("volume")
    handle.pwrite(make_block("second client"), 0)
    time.sleep(1)
    cluster.kill("node2")
    handle.pwrite(make_block("acknowledged"), 0)
    cluster.signal(signal.SIGSTOP, "gateway0")
    cluster.kill("node0", "node1")
    assert cluster.start("node0") and cluster.start("node2")
    threading.Timer(3, cluster.signal, (signal.SIGCONT, "gateway0")).start()
    result = cluster.cli("volume", "delete", "volume", "--yes")
    expect(result.returncode, f"the deletion is refused: {result.text}")
    label = within(15, lambda: get_label(handle.pread(BLOCK, 0)))
    expect(label == "acknowledged", f"the client reads its data: {label!r}")
finish("deletion after a crash, beside a lagging replica")
