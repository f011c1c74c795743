"""Two nodes run under one name and overwrite each other's record, if the duplicate starts during a
restart.

Steps: node0's configuration directory is also installed on a second machine, with a blank disk.
That is modelled by another listen address and the same advertised one. The duplicate waits and
exits while node0 runs, and its unit starts it again every 2 s. node0 is restarted under a
maintenance.
Expected (docs/nodes.md): a second node under a running one's name exits with code 1, and the
replicas of a node in maintenance are not replaced.
Actual: both keep running, and each rewrites the node's record every few seconds. Whenever the
duplicate's is current, node0's replicas count as lost and are replaced at once.
--control starts no duplicate.
"""
from harness import *

with Cluster(nodes=4, journal="8M", store="2G", controller="rebalance_delay_seconds = 1") as c:
    c.create("v", "16M", "--count", 8)
    client = Client(c, "v-0").fill().go()
    c.cli("node", "maintenance", "start", "node0", check=True)
    duplicate = None
    if not IS_CONTROL:
        shutil.copytree(
            c.path("node0"),
            c.path("duplicate"),
            ignore=shutil.ignore_patterns("*.img", "pid", "log", "lock"),
        )
        c.edit(
            "duplicate",
            r'listen = "127.0.0.1:(\d+)"',
            r'listen = "127.0.0.2:\1"\nadvertise = "127.0.0.1:\1"',
        )
        duplicate = c.serve("node", "duplicate")
        time.sleep(3)
    c.stop("node0")
    time.sleep(1)
    c.start("node0")
    store_ids = []
    for _ in range(80):
        store_ids.append(c.status()["nodes"][0]["stores"][0]["id"])
        time.sleep(0.4)
    change_count = sum(first != second for first, second in zip(store_ids, store_ids[1:]))
    replaced_count = open(c.path("controller0", "log")).read().count("replica_replaced")
    expect(
        not (duplicate and duplicate.poll() is None and c.alive("node0")),
        "at most one node0 runs after 30 s",
    )
    expect(change_count == 0, f"node0's record is stable (it changed {change_count} times)")
    expect(
        replaced_count == 0,
        f"no replica is replaced during the maintenance (actual: {replaced_count})",
    )
    c.show()
    note(
        "node0:\n" + c.log("node0", 3),
        "" if IS_CONTROL else "\nduplicate:\n" + c.log("duplicate", 4),
    )
    client.intact()
finish("one node runs under a name")
