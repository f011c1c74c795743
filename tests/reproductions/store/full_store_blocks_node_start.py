"""One store on a full file system keeps a restarted node's healthy store from serving.

Steps: node0 has two stores. Its store0 is on a small file system, which unrelated data fills;
store1 has space. Volumes are written, and node0 is killed and started again. By default that file
system is btrfs, where a journal write needs space too. With --ext4 it is ext4, and clients open a
volume repeatedly until the 4 MiB journal has no block left.

Expected (docs/cli.md "The node's other stores keep serving"): store1 serves within 30 s.
Actual: the node never becomes ready, and store1 does not listen until store0's file system has
space.
With --control the file system is not filled.
"""
import socket
from full_file_system import *

KIND = "ext4" if "--ext4" in sys.argv else "btrfs"


def is_listening(port):
    with socket.socket() as connection:
        return connection.connect_ex(("127.0.0.1", port)) == 0


def main():
    with Cluster(
        "--stores-per-node", 2, journal="4M" if KIND == "ext4" else "32M", start=False
    ) as cluster:
        mount_store_file_systems(cluster, 300, KIND, ["node0"])
        cluster.up()
        names = [f"volume{index}" for index in range(2)]
        for name in names:
            cluster.create(name)
        if not IS_CONTROL:
            fill_file_system(cluster.path("node0", "disk"))
        for name in names:
            handle = cluster.connect(name)
            write_range(handle, 64)
            handle.shutdown()
        for _ in range(45 if KIND == "ext4" else 0):
            cluster.stop("gateway0")
            cluster.start("gateway0")
            for name in names:
                cluster.connect(name).shutdown()
        cluster.kill("node0")
        cluster.start("node0", wait=False)
        store1_port = cluster.port("node0") + 1
        if not expect(
            wait_for(lambda: is_listening(store1_port), 30), "node0's store1 listens within 30 s"
        ):
            note("node0's log:\n" + cluster.log("node0", 2))
            cluster.show()
            os.truncate(cluster.path("node0", "disk", "other-data"), 0)
            note(
                "seconds until it listens once space is freed:",
                wait_for(lambda: is_listening(store1_port), 40),
            )


run_main(main)
