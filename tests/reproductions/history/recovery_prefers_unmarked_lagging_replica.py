"""`force-recover` proposes a lagging replica, because only its peers were told of a lost write.

No replica has that write. `--control` starts the lagging node before the gateway presents it.
"""
from scenario import *


def main():
    with Cluster("--gateways", 2, journal="8M", store="256M") as cluster:
        image_path = cluster.root + "/image"
        cluster.create("volume", "4M")
        handle = cluster.connect("volume")
        handle.pwrite(make_block("old"), 0)
        assert cluster.healthy()
        cluster.kill("node2", "etcd0")
        copy_disk(cluster, "node0", image_path)
        handle.pwrite(make_block("lost"), 0)
        cluster.kill("gateway0", "node0", "node1")
        store_path = cluster.path("node0", "store0.img")
        run("dd", f"if={image_path}", f"of={store_path}", "bs=1M", "conv=sparse", check=True)
        os.remove(cluster.path("node1", "store0.img"))
        assert cluster.start("etcd0", "node0", "node1", "node2")
        assert read_label(cluster, "volume", 0, 60, "gateway1") == "old"
        assert cluster.healthy(), cluster.show()

        cluster.stop("node0")
        write_block(cluster, "volume", 1, "later", "gateway1")
        if IS_CONTROL:
            assert cluster.start("node0") and cluster.healthy()
        assert cluster.start("gateway0")
        client = cluster.spawn("nbdinfo", cluster.uri("volume"), stdout=subprocess.DEVNULL)
        wait_for(lambda: cluster.status()["volumes"][0]["health"] == "unavailable", 10)
        client.kill()
        cluster.stop("gateway0")
        if not IS_CONTROL:
            assert cluster.start("node0")
        cluster.show()
        note(cluster.cli("volume", "force-recover", "volume", "--yes", "--client-stopped").text)
        labels = [read_label(cluster, "volume", index, 30, "gateway1") for index in (0, 1)]
        assert None not in labels, cluster.show()
        if labels[1] != "later":
            print(f"BUG: two running replicas had the write 'later', and the volume has {labels}")
            return True


run_main(main)
