"""Read errors on all replicas that last 45 s destroy a snapshot's block, although it is intact.

Each store fails the reads of that block while the guest overwrites it. With --control the errors
last 3 s.
"""
from faulty_file_system import *
from snapshot_helpers import *

VOLUME_BLOCKS, BLOCK_INDEX = 2048, 100
ERROR_SECONDS = 3 if IS_CONTROL else 45


def main():
    with Cluster(journal="8M", store="200M", start=False) as cluster:
        mount_faulty_file_systems(cluster, cluster.nodes)
        cluster.up()
        cluster.create("db", VOLUME_BLOCKS * BLOCK)
        fill_volume(cluster, "db", "old", VOLUME_BLOCKS)
        run_cli(cluster, "snapshot", "create", "db", "backup", check=True)
        assert wait_for(lambda: cluster.identical("db"), 60)
        expected = make_block("old", BLOCK_INDEX)
        reader = cluster.connect("db@snapshot:backup")
        assert reader.pread(BLOCK, BLOCK_INDEX * BLOCK) == expected
        handle = cluster.connect("db")
        for node in cluster.nodes:
            set_block_read_fault(cluster, node, expected, True)
        write_blocks(handle, "new", BLOCK_INDEX, 1)
        # Further writes start a flush round.
        threading.Thread(target=write_blocks, args=(handle, "new", 1024, 1024), daemon=True).start()
        time.sleep(ERROR_SECONDS)
        for node in cluster.nodes:
            set_block_read_fault(cluster, node, None, False)
        time.sleep(5)
        actual = within(20, lambda: reader.pread(BLOCK, BLOCK_INDEX * BLOCK))
        return not expect(actual == expected, f"the snapshot has its block: {str(actual)[:80]}")


run_main(main)
