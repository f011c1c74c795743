"""A read never completes if each replica has a different unrepairable block in its range.

Steps: write blocks 10, 20 and 30. Make block 10 unreadable on node0's disk, 20 on node1's and 30 on
node2's, also after a rewrite. Every block keeps two intact copies. Read each block alone, and then
the first MiB. Then submit 16 reads of that MiB, and read an undamaged block elsewhere.

Expected: each damaged block is served from another replica.
Actual: the reads of single blocks succeed. The read of 1 MiB neither completes nor fails, and 16 of
them stop every other read of the volume.
--control leaves node2's disk intact.
"""
from bad_sector_file_system import *


def test_distinct_bad_blocks():
    cluster = Cluster(journal_size="4M", store_size="256M")
    mount_bad_sector_file_systems(cluster)
    with cluster:
        cluster.create_volume("db")
        handle, second_handle, third_handle = (cluster.connect_nbd("db") for _ in range(3))
        data = b"".join(make_block(f"block{index}") for index in range(256))
        handle.pwrite(data, 0)
        fill_blocks(handle, 256, 4096, "filler")
        assert cluster.wait_until_healthy()
        time.sleep(2)
        for node, index in list(zip(cluster.nodes, (10, 20, 30)))[: 2 if IS_CONTROL else 3]:
            make_block_unreadable(cluster, node, f"block{index}")
        for index in (10, 20, 30):
            assert (
                call_with_timeout(
                    10, lambda: get_label(handle.pread(BLOCK_SIZE, index * BLOCK_SIZE))
                )
                == f"block{index}"
            )
        log_message("blocks 10, 20 and 30 read back one at a time")
        violations = []
        result = call_with_timeout(40, lambda: handle.pread(MIB, 0))
        if result != data:
            violations.append(f"the read of 1 MiB gave {result!r:.100}")
        buffers = [nbd.Buffer(MIB) for _ in range(16)]
        for buffer in buffers:
            second_handle.aio_pread(buffer, 0)
        for _ in range(10):
            second_handle.poll(100)
        result = call_with_timeout(20, lambda: get_label(third_handle.pread(BLOCK_SIZE, 8 * MIB)))
        if result != "filler":
            violations.append(f"the read of an undamaged block at 8 MiB gave {result!r}")
        cluster.run_logged("status")
        log_message("gateway log:\n" + cluster.read_log("gateway0", 2))
        return violations


run_main(test_distinct_bad_blocks)
