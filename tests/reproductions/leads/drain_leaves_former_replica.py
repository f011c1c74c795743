"""`node drain --wait` prints "no replica is left" while the node still holds a complete copy of a
volume.

Steps (four nodes): drain a node of the volume. Kill another of its nodes as soon as the move has
ended. Wait 20 s. Run `drain --wait` again, stop the drained node, and run `node remove`.

Expected: `drain --wait` exits 0 only when no replica is left, and `node remove` refuses a node with
one.
Actual: both exit 0, while `status` counts the replica and the volume's data is on the disk.
--control kills no node.
"""
from fault_injection import *


def test_drain_of_degraded_volume():
    with Cluster(node_count=4) as cluster:
        cluster.create_volume("db")
        cluster.write_volume("db", make_block("data") * 8192)
        drained_node, other_node, _ = get_member_nodes(cluster, "db")
        drain = cluster.spawn_cli("node", "drain", drained_node, "--wait", text=True)
        assert wait_until(lambda: "in generation 4" in cluster.read_log("controller0"), 60, 0.005)
        if not IS_CONTROL:
            cluster.kill_processes(other_node)
        log_message("drain:", drain.communicate()[0].strip().splitlines()[-1])
        time.sleep(20)
        result = cluster.run_logged("node", "drain", drained_node, "--wait", timeout=20)
        replica_count = get_store(cluster, drained_node)["replica_count"]
        cluster.run_logged("status")
        cluster.stop_processes(drained_node)
        removal = cluster.run_logged("node", "remove", drained_node)
        if replica_count == 0 or result.returncode != 0:
            return []
        return [
            f"drain exited 0 and remove exited {removal.returncode}, but {drained_node} holds"
            f" {replica_count} replica with"
            f" {count_intact_copies(cluster, 'data')[drained_node]} blocks of data"
        ]


run_main(test_drain_of_degraded_volume)
