"""status, --check and the metrics report `ok` while one node holds two of a volume's three
replicas.

Steps: 3 nodes. node2 is stopped cleanly, its disk is started in node1 (docs/nodes.md, "Move a
disk"), and node2 is removed. Then node1 is killed.
Expected: status names the volumes whose replicas share a node, and is not `ok`, since the loss of
that one node stops them.
Actual: `Health: ok`, no problem or warning, `status --check` exits 0, the controller's metrics
count the volume as ok and it logs nothing. When node1 is killed, the volume is unavailable.
--control restarts node2 with its disk instead.
"""
from harness import *
import urllib.request

with Cluster(
    journal="8M",
    store="512M",
    controller='rebalance_delay_seconds = 2\nmetrics_listen = "127.0.0.1:19900"',
) as c:
    c.create("v")
    client = Client(c, "v").fill().go()
    c.stop("node2")
    if IS_CONTROL:
        c.start("node2")
    else:
        c.stop("node1")
        os.rename(c.path("node2", "store0.img"), c.path("node1", "store1.img"))
        open(c.path("node1", "walbd.toml"), "a").write(
            '\n[[node.stores]]\npath = "store1.img"\nlisten = "127.0.0.1:19001"\n'
        )
        assert c.start("node1")
        c.cli("node", "remove", "node2", check=True)
    c.healthy(20)
    time.sleep(15)
    c.show()
    status, check = c.status(), c.cli("status", "--check")
    nodes = [replica["node"] for replica in status["volumes"][0]["replicas"]]
    metrics = (
        urllib.request.build_opener(urllib.request.ProxyHandler({}))
        .open("http://127.0.0.1:19900/metrics")
        .read()
        .decode()
    )
    note("replicas on", nodes, "; --check exits", check.returncode)
    note(*re.findall(r"^walbd_(?:cluster_(?:volumes|single)|controller_repairs).*", metrics, re.M))
    is_reported = status["health"] != "ok" or status["problems"] or status["warnings"]
    c.kill("node1")
    expect(
        client.progresses(10) or is_reported,
        "a cluster with no reported problem survives the loss of one node",
    )
    note("health without node1:", c.status()["health"])
    c.start("node1")
    client.intact()
finish("status reports replicas that share a node")
