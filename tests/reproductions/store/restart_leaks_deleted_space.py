"""A node restart during a deletion leaves the rest of the volume untrimmed on a block device.

Steps: node0's store is a loop device on a sparse file. A volume gets one block in each of 5,000
extents (20 MiB). `volume delete` runs. Once the file has begun to shrink, node0 is killed and
started again.

Expected: the file shrinks by the size of the data.
Actual: it keeps most of it.
With --control node0 is not restarted.
"""
from full_file_system import *

EXTENT_SIZE, EXTENT_COUNT = 1016 * BLOCK, 5000


def main():
    with Cluster(journal="8M", store="32G", start=False) as cluster:
        image_path = cluster.root + "/image"
        run("truncate", "-s", "32G", image_path, check=True)
        cluster.edit("node0", r"path = .*\nsize = .*", f'path = "{cluster.loop(image_path)}"')
        cluster.up()
        cluster.create("volume", "20G")
        handle = cluster.connect("volume")
        for index in range(EXTENT_COUNT):
            handle.pwrite(b"a" * BLOCK, index * EXTENT_SIZE)
        handle.shutdown()
        time.sleep(3)
        initial_size = os.stat(image_path).st_blocks * 512

        def get_freed_mib():
            return (initial_size - os.stat(image_path).st_blocks * 512) // MIB

        cluster.spawn(
            WALBD, "--config", cluster.path("walbd.toml"), "volume", "delete", "volume", "--yes"
        )
        assert wait_for(lambda: get_freed_mib() >= 2, 60, 0.001), "no space was returned"
        if not IS_CONTROL:
            cluster.kill("node0")
            assert cluster.start("node0")
        wait_for(lambda: get_freed_mib() >= 17, 20)
        expect(get_freed_mib() >= 17, f"the data is trimmed; {get_freed_mib()} MiB were")


run_main(main)
