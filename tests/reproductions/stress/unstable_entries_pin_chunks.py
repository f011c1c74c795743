"""A node's memory grows by up to 256 KiB for each 4 KiB write that awaits a quorum.

Steps: start five nodes with 32 MiB journals. Kill two. Volumes with replicas on both have no
quorum; ten of those, all with their last replica on node0, each submit 1,000 writes of 4 KiB at a
steady low rate. Volumes that still have a quorum keep writing to node0 meanwhile (5 GiB in all).
With --control no node is killed.

Expected: at most 8 MiB of unstable data a replica (80 MiB here; 39 MiB are written), and a node
below its budget of 2.25 GiB a store, of which 2 GiB are meant for a 2 GiB journal.
Actual: node0 holds about 2.5 GiB, also after all load has stopped, until the quorum returns.
"""
from common import *

WAITING_VOLUME_COUNT, BUSY_VOLUME_COUNT, WRITE_COUNT = 10, 9, 1000
IS_CONTROL = "--control" in sys.argv


def wait_for_replies(handle):
    while handle.aio_in_flight():
        handle.poll(-1)


try:
    with Cluster(nodes=5, journal="32M", store="16G") as cluster:
        waiting_names, busy_names, created_count = [], [], 0
        while len(waiting_names) < WAITING_VOLUME_COUNT or len(busy_names) < BUSY_VOLUME_COUNT:
            for created_count in range(created_count + 1, created_count + 21):
                cluster.create(f"v{created_count}", "4M")
            placement = {
                v["name"]: frozenset(r["node"] for r in v["replicas"])
                for v in cluster.status()["volumes"]
            }
            node_sets = [nodes for nodes in placement.values() if "node0" in nodes]
            killed_nodes = max(node_sets, key=node_sets.count) - {"node0"}
            waiting_names = [
                v for v, nodes in placement.items() if nodes == killed_nodes | {"node0"}
            ]
            busy_names = [
                v
                for v, nodes in placement.items()
                if "node0" in nodes and len(nodes & killed_nodes) == 1
            ]
        busy_handles = [cluster.connect(name) for name in busy_names[:BUSY_VOLUME_COUNT]]
        waiting_handles = [cluster.connect(name) for name in waiting_names[:WAITING_VOLUME_COUNT]]
        initial_mib = get_memory_mib(cluster, "node0")
        if not IS_CONTROL:
            cluster.kill(*killed_nodes)
        small, large = (
            nbd.Buffer.from_bytearray(bytearray(os.urandom(size))) for size in (BLOCK, 16 * BLOCK)
        )
        deadline = time.monotonic() + 120
        for index in range(WRITE_COUNT):
            for handle in waiting_handles:
                handle.aio_pwrite(small, index * BLOCK, lambda error: 1)
                handle.poll(0)
                for busy_handle in busy_handles:
                    busy_handle.aio_pwrite(large, 0, lambda error: 1)
                for busy_handle in busy_handles:
                    wait_for_replies(busy_handle)
            if index % 100 == 99:
                note(
                    f"{index + 1} writes a volume: node0 has {get_memory_mib(cluster, 'node0')} MiB"
                )
            if time.monotonic() > deadline:
                break
        time.sleep(15)
        final_mib = get_memory_mib(cluster, "node0")
        written_mib = (index + 1) * WAITING_VOLUME_COUNT * BLOCK // MIB
        expect(
            final_mib - initial_mib < 8 * WAITING_VOLUME_COUNT + 256,
            (
                f"after 15 s without load, node0 has {final_mib} MiB (initially {initial_mib} MiB)"
                f" for at most {written_mib} MiB of waiting writes"
            ),
        )
except Exception as error:
    print("set-up failed:", repr(error), flush=True)
    os._exit(2)
finish(f"node0 has {final_mib} MiB")
