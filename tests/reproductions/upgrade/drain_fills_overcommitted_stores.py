"""`node drain` is accepted although the data does not fit, and blocks the writes of running
volumes.

Steps: 4 nodes with overcommit_ratio = 2, and four volumes whose data takes about 70% of each store.
`node drain node0` is run without --force. A client then writes to a new part of each volume.
Expected: the drain is refused, since the other three stores cannot hold the data, and the writes
complete.
Actual: only reservations are compared, so it starts. The copies fill every other store, the drain
never ends and shows no `blocked:`, and writes to unallocated space wait. --kill kills node0
instead, and the automatic repair has the same effect.
--control does not drain.
"""
from harness import *

with Cluster(
    nodes=4,
    journal="8M",
    store="640M",
    node="overcommit_ratio = 2",
    controller="node_down_timeout_seconds = 3",
) as c:
    c.create("v", "200M", "--count", 4)
    clients = [Client(c, f"v-{index}", blocks=145 * 256).fill() for index in range(4)]
    if "--kill" in sys.argv:
        c.kill("node0")
        time.sleep(20)
    elif not IS_CONTROL:
        note(c.cli("node", "drain", "node0", "--wait", "--timeout", 20).stdout.strip())
    c.show()
    for client in clients:
        expect(
            within(10, lambda: client.handle.pwrite(bytes(BLOCK), 190 * MIB) or True) is True,
            f"a write to {client.volume} completes",
        )
finish("a drain that is accepted does not block writes")
