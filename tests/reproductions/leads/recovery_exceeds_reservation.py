"""`force-recover` from a suspect survivor reserves more than its store has, with no overcommit
configured.

Steps (stores of 300 MiB):
1. Create `first`, of 200 MiB, and write one block. node0's disk is rolled back, and those of node1
   and node2 are lost.
2. Create `second`, of 200 MiB, which takes the reservation that the suspect replica has released.
3. Add two nodes and run `force-recover first`. Fill both volumes, stop node1, and write to
   `second`.

Expected: each volume has its full size reserved on three stores, so `second` survives the stop of
node1.
Actual: node0's reservations exceed its capacity. Its replica of `second` runs out of space, and the
write hangs.
--control creates `second` after the recovery, which is refused.
"""
from fault_injection import *


def test_reservation_after_recovery():
    with Cluster(journal_size="8M", store_size="300M") as cluster:
        cluster.create_volume("first", "200M")
        cluster.write_volume("first", make_block("old"))
        assert cluster.wait_until_healthy()
        cluster.stop_processes("node0")
        copy_file(cluster.get_path("node0", "store0.img"), cluster.root + "/old.img")
        cluster.start_processes("node0")
        cluster.write_volume("first", make_block("new"))
        time.sleep(2)
        cluster.stop_processes(*cluster.nodes)
        os.rename(cluster.root + "/old.img", cluster.get_path("node0", "store0.img"))
        for node in ("node1", "node2"):
            os.unlink(cluster.get_path(node, "store0.img"))
        cluster.start_processes(*cluster.nodes)
        if not IS_CONTROL:
            cluster.create_volume("second", "200M")
        cluster.start_all("--nodes", 5, "--store-size", "300M", "--journal-size", "8M")
        cluster.run_logged("volume", "force-recover", "first", "--yes")
        if (
            IS_CONTROL
            and cluster.run_logged("volume", "create", "second", "--size", "200M").returncode == 1
        ):
            return []
        assert cluster.wait_until_healthy()
        handles = {name: cluster.connect_nbd(name) for name in ("first", "second")}
        for name, handle in handles.items():
            assert call_with_timeout(60, lambda: fill_blocks(handle, 0, 200 * 256, name)) is True
        cluster.wait_until_healthy(80)
        statistics, violations = get_store(cluster, "node0")["statistics"], []
        if statistics["reserved_bytes"] > statistics["capacity_bytes"]:
            violations.append(
                f"node0 has reserved {statistics['reserved_bytes'] // MIB} of"
                f" {statistics['capacity_bytes'] // MIB} MiB"
            )
        cluster.run_logged("volume", "list")
        cluster.stop_processes("node1")
        result = call_with_timeout(15, lambda: fill_blocks(handles["second"], 0, 1, "later"))
        if result is not True:
            violations.append(f"without node1, a write of `second` gave {result!r}")
        return violations


run_main(test_reservation_after_recovery)
