"""A resync that waits for space blocks every other resync of its store, even one that needs no
space.

Steps, with overcommit_ratio = 4 and a store on node2 that is smaller than the others:
1. Fill volume `small` completely. Stop node2, and write more to volume `thin` than node2 has room
   for.
2. Start node2. The resync of `thin` fills its store and waits. `small` is current and takes writes.
3. Cut the gateway from node2 for 8 s and overwrite `small`, whose replica then needs a resync in
   place.
4. After 60 s, stop node0 and write to `small`.

Expected: `small` becomes current, since all its extents are allocated, and survives the stop of
node0.
Actual: its resync never copies a block, and the write hangs.
--control writes less to `thin`. The store is just as full, but less than 32 MiB of that resync is
waiting.
"""
from fault_injection import *

GATEWAY_GROUP_ID = 40001


def test_stuck_resync():
    cluster = Cluster(journal_size="8M", store_size="600M")
    cluster.add_settings("node2", "node", "overcommit_ratio = 4.0")
    path = cluster.get_path("node2", "walbd.toml")
    content = re.sub(r"(?m)^size = .*$", 'size = "200M"', open(path).read())
    open(path, "w").write(content)
    with cluster:
        cluster.stop_processes("gateway0")
        start_with_group(cluster, "gateway0", GATEWAY_GROUP_ID)
        cluster.create_volume("thin", "300M")
        cluster.create_volume("small", "16M")
        thin_handle, small_handle = cluster.connect_nbd("thin"), cluster.connect_nbd("small")
        fill_blocks(small_handle, 0, 4096, "old")
        assert cluster.wait_until_healthy()
        cluster.stop_processes("node2")
        fill_blocks(thin_handle, 0, (130 if IS_CONTROL else 260) * 256, "thin")
        cluster.start_processes("node2")
        time.sleep(6)
        cluster.run_logged("volume", "list")
        assert get_replica(cluster, "small", "node2")["current"]
        assert get_replica(cluster, "thin", "node2")["condition"] == "resyncing"

        set_output_rules(
            f"meta skgid {GATEWAY_GROUP_ID} tcp dport {cluster.get_port('node2')} drop"
        )
        for _ in range(4):
            fill_blocks(small_handle, 0, 4096, "new")
        time.sleep(8)
        set_output_rules()
        time.sleep(5)
        violations = []
        if not wait_until(lambda: get_replica(cluster, "small", "node2")["current"], 55, 1):
            violations.append("the replica of `small` on node2 is not current after 60 s")
        cluster.run_logged("volume", "list")
        cluster.stop_processes("node0")
        result = call_with_timeout(15, lambda: fill_blocks(small_handle, 0, 1, "later"))
        if result is not True:
            violations.append(f"without node0, a write of `small` gave {result!r}")
        return violations


run_main(test_stuck_resync)
