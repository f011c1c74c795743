"""`force-recover` refuses a volume that has one current replica, one lost, and one whose resync
cannot finish.

1. node1 is down while 64 MiB are written, and its file system has no room for them.
2. node2 loses its disk, and node1 returns. Its resync waits for space. Two empty nodes are
   available.
Expected: the volume recovers by itself, or `force-recover` recovers it from node0.
Actual: it stays unavailable, and the command says that it "has a quorum and needs no forced
recovery".
--control gives node1's file system enough room.
"""
from fault_injection import *


def test_recovery_beside_stuck_resync():
    cluster = Cluster(journal_size="4M")
    mount_point = cluster.root + "/disk1"
    os.mkdir(mount_point)
    run_command(
        "mount",
        "-t",
        "tmpfs",
        "-o",
        "size=" + ("400M" if IS_CONTROL else "48M"),
        "tmpfs",
        mount_point,
        check=True,
    )
    path = cluster.get_path("node1", "walbd.toml")
    content = open(path).read().replace('"store0.img"', f'"{mount_point}/store0.img"')
    open(path, "w").write(content)
    with cluster:
        cluster.create_volume("db", "128M")
        cluster.stop_processes("node1")
        cluster.write_volume("db", make_block("data") * (64 * MIB // BLOCK_SIZE))
        cluster.stop_processes("node2")
        os.unlink(cluster.get_path("node2", "store0.img"))
        cluster.start_all("--nodes", 5)
        if cluster.wait_until_healthy(75):
            return []
        cluster.run_logged("volume", "info", "db")
        result = cluster.run_logged("volume", "force-recover", "db", "--yes")
        label = read_label(cluster, "db", 0, 15)
        return (
            []
            if label == "data"
            else [f"the volume serves no read, and force-recover said: {result.text}"]
        )


run_main(test_recovery_beside_stuck_resync)
