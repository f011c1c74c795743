"""One moved disk and one replaced disk leave a volume unavailable, with every node running.

node0's store is moved to another file and node1 gets an empty disk. node0 and node2 have every
write, but the unverified replica on node0 waits for an answer from the disk that was replaced.
`--control` leaves node0's file unchanged.
"""
from scenario import *


def main():
    with Cluster() as cluster:
        cluster.create("volume0")
        write_block(cluster, "volume0", 0, "data")
        assert cluster.healthy(), "the volume is not healthy before the fault"
        cluster.stop("node0", "node1")
        image_path = cluster.path("node0", "store0.img")
        if not IS_CONTROL:
            run("cp", "--sparse=always", image_path, image_path + ".new", check=True)
            os.rename(image_path + ".new", image_path)
        os.unlink(cluster.path("node1", "store0.img"))
        assert cluster.start("node0") and cluster.start("node1"), "a node did not start"
        label = read_label(cluster, "volume0", 0, 30)
        note(f"read returned {label}")
        cluster.show()
        return label != "data"


run_main(main)
