"""One damaged byte in an unacknowledged write keeps a volume unavailable after a disk is replaced.

A write reaches only node0, where one byte of it is then damaged. node2 gets an empty disk. node0
and node1 have every acknowledged write, but no attach completes, and `force-recover` refuses.
`--control` damages nothing. `--peer-down` leaves node2 stopped and unchanged.
"""
from scenario import *


def main():
    with Cluster(journal="4M") as cluster:
        cluster.create("volume0")
        handle = cluster.connect("volume0")
        handle.pwrite(make_block("acknowledged"), 0)
        assert cluster.healthy(), "the volume is not healthy before the fault"
        cluster.kill("node1", "node2")
        handle.aio_pwrite(make_block("unacknowledged"), BLOCK)
        time.sleep(2)
        cluster.kill("gateway0")
        cluster.stop("node0")
        if not IS_CONTROL:
            assert damage_copies(cluster, "node0", "unacknowledged"), "node0 lacks the write"
        if "--peer-down" not in sys.argv:
            os.unlink(cluster.path("node2", "store0.img"))
            cluster.start("node2")
        cluster.start("node0", "node1", "gateway0")
        label = read_label(cluster, "volume0", 0, 45)
        note(f"read returned {label}")
        cluster.show()
        if label is None:
            note("force-recover:", cluster.cli("volume", "force-recover", "volume0", "--yes").text)
        return label != "acknowledged"


run_main(main)
