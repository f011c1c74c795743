"""After a disk's rollback, the controller erases the last copy of a write that a gateway knows of.

node1, which has that copy, returns before a client connects. With --control, a client is first.
"""
from scenario import *

with Cluster(journal="16M", node='min_shard_journal_size = "4M"') as cluster:
    image_path, store_path = cluster.root + "/image", cluster.path("node0", "store0.img")
    cluster.create("volume")
    handle = cluster.connect("volume")
    handle.pwrite(make_block("old"), 0)
    assert cluster.healthy()
    time.sleep(2)
    cluster.kill("node2", "etcd0")
    handle.pwrite(make_block("other"), BLOCK)  # node2 lags, which makes the controller attach.
    copy_disk(cluster, "node0", image_path)
    handle.pwrite(make_block("new"), 0)
    cluster.kill("gateway0", "node0", "node1", "controller0")
    run("dd", f"if={image_path}", f"of={store_path}", "bs=1M", "conv=sparse", check=True)
    cluster.start("etcd0", "node0", "node2", "gateway0", "controller0")
    time.sleep(25)
    if IS_CONTROL:
        read_label(cluster, "volume", 0, 5)
    cluster.start("node1")
    note("healthy after:", cluster.healthy(30))
    note("first read:", read_label(cluster, "volume", 0, 10))
    cluster.show()
    options = ("--from", "node1", "--yes", "--client-stopped")
    note(cluster.cli("volume", "force-recover", "volume", *options).text)
    label = read_label(cluster, "volume", 0, 30)
    expect(label == "new", f"after a recovery from node1, block 0 reads as {label!r}")
finish("the acknowledged write is gone" if failures else "node1 has kept the write")
