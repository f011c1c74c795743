"""`node drain` is accepted although the replicas do not fit, and `--wait` then never ends.

Steps: 4 nodes with stores of 1 GiB, which hold at most 16 replicas each, and 20 volumes of 4 MiB.
`node drain node0 --wait` needs 20 replicas on each other node.
Expected: the drain is refused without --force, and node0 is not draining.
Actual: it is accepted, moves three replicas and never finishes.
--control creates 16 volumes, which fit.
"""
from harness import *

with Cluster(nodes=4, journal="8M", store="1G") as c:
    c.create("v", "4M", "--count", 16 if IS_CONTROL else 20)
    result = c.cli("node", "drain", "node0", "--wait", "--timeout", 40)
    note(result.text)
    note("controller log:\n" + c.log("controller0", 2))
    expect(
        result.returncode == 0 or not c.status()["nodes"][0]["draining"],
        "the drain is refused or finishes",
    )
finish("a drain that is accepted fits")
