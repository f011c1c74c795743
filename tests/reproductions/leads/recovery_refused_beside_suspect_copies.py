"""`force-recover` refuses a volume whose two suspect copies take over half of their stores.

Steps: on three nodes, fill a volume that takes 60% of each store. Copy the disks of node1 and
node2, write once more, and put the copies back, so that both replicas are suspect. Run
`force-recover`, as `status` advises.

Expected: node0's current copy is kept, and the other two are rebuilt in place.
Actual: "the cluster is full ... add stores or raise their overcommit ratio". The volume stays
unavailable.
--control fills only a tenth of the volume.
"""
from fault_injection import *


def test_recovery_beside_suspect_copies():
    with Cluster(journal_size="8M", store_size="300M") as cluster:
        cluster.create_volume("db", "150M")
        handle = cluster.connect_nbd("db")
        fill_blocks(handle, 0, (15 if IS_CONTROL else 150) * 256, "old")
        handle.shutdown()
        assert cluster.wait_until_healthy()
        cluster.stop_processes("node1", "node2")
        for node in ("node1", "node2"):
            run_command(
                "cp",
                "--sparse=always",
                cluster.get_path(node, "store0.img"),
                cluster.get_path(node, "old.img"),
                check=True,
            )
        cluster.start_processes("node1", "node2")
        cluster.write_volume("db", make_block("new"))
        time.sleep(2)
        cluster.stop_processes("node1", "node2")
        for node in ("node1", "node2"):
            os.rename(cluster.get_path(node, "old.img"), cluster.get_path(node, "store0.img"))
        cluster.start_processes("node1", "node2")
        time.sleep(5)
        cluster.run_logged("status")
        result = cluster.run_logged("volume", "force-recover", "db", "--yes")
        label = read_label(cluster, "db", 0, 20)
        return (
            []
            if label == "new"
            else [f"force-recover exited {result.returncode}, and the read gave {label!r}"]
        )


run_main(test_recovery_beside_suspect_copies)
