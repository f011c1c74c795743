"""A move continues onto a node in maintenance, so safe-to-stop approves two replicas of one volume.

Steps: 4 nodes and one volume on A, B and C. `node drain C` starts to copy to D. One operator runs
`node maintenance start A` and `node safe-to-stop A`; another does the same for D. Both wait a few
seconds, and stop the node that safe-to-stop approved.
Expected (docs/nodes.md): no move involves a node in maintenance, and "two operators who each start
a maintenance first cannot both be told to stop replicas of one volume". The volume keeps its
quorum.
Actual: both commands exit 0, the controller makes D a voter and deletes C's replica during the
maintenance, and the volume is unavailable until one of the nodes returns.
--control starts the maintenances after the move has finished.
"""
from harness import *

with Cluster(nodes=4, journal="8M", store="512M", node='resync_bytes_per_second = "8M"') as c:
    c.create("v")
    client = Client(c, "v", blocks=16384, pause=0.02).fill().go()
    first, _, drained = holders = [replica["node"] for replica in c.replicas("v")]
    (target,) = set(c.nodes) - set(holders)
    c.cli("node", "drain", drained, *(["--wait"] if IS_CONTROL else []), check=True)
    assert wait_for(lambda: target in [replica["node"] for replica in c.replicas("v")], 20)
    time.sleep(1)
    approved = []
    for name in (first, target):
        c.cli("node", "maintenance", "start", name, check=True)
        result = c.cli("node", "safe-to-stop", name, "--wait", "--timeout", 2)
        note(f"safe-to-stop {name}: exit {result.returncode}: {result.text}")
        approved += [name] * (result.returncode == 0)
    wait_for(lambda: len(c.replicas("v")) == 3, 25)
    note("members:", [(replica["node"], replica["role"]) for replica in c.replicas("v")])
    c.stop(*approved)
    expect(client.progresses(20), f"I/O continues with {approved} stopped")
    c.show()
    c.start(*approved)
    client.intact()
finish("a volume keeps its quorum when the nodes that safe-to-stop approved are stopped")
