"""A node with an old disk exits when etcd is restored from an earlier and then a later backup.

Steps: back up etcd and node0's disk, write, and back up etcd again. Restore the first backup and
node0's old disk (with --control, keep its current one), and start node0. Restore the second backup.
Expected: the node keeps running, and its replica is replaced.
Actual: it has exited.
"""
from scenario import *

with Cluster(journal="8M") as cluster:
    cluster.create("volume")
    back_up_etcd(cluster)
    os.rename(cluster.root + "/etcd-backup", cluster.root + "/first-backup")
    copy_disk(cluster, "node0", cluster.root + "/old-disk")
    handle = cluster.connect("volume")
    fill_volume(handle, 0, 4096, "content")
    handle.shutdown()
    assert cluster.healthy()
    cluster.stop("node0")
    back_up_etcd(cluster)
    os.rename(cluster.root + "/etcd-backup", cluster.root + "/second-backup")
    os.rename(cluster.root + "/first-backup", cluster.root + "/etcd-backup")
    restore_etcd(cluster)
    if not IS_CONTROL:
        os.rename(cluster.root + "/old-disk", cluster.path("node0", "store0.img"))
    assert cluster.start("node0")
    shutil.rmtree(cluster.root + "/etcd-backup")
    os.rename(cluster.root + "/second-backup", cluster.root + "/etcd-backup")
    restore_etcd(cluster)
    wait_for(lambda: not cluster.alive("node0"), 20)
    expect(cluster.alive("node0"), "the node keeps running:\n" + cluster.log("node0", 2))
finish("old disk and two restores of etcd")
