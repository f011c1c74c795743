"""etcd is restored from an earlier and then a later backup."""

import shutil

from harness.cluster import MIB
from harness.processes import run_command
from harness.volume import connect


def back_up_etcd(cluster, backup_path):
    cluster.stop("etcd0")
    shutil.copytree(cluster.directory / "etcd0" / "data", backup_path)
    cluster.start("etcd0")


def restore_etcd(cluster, backup_path):
    cluster.stop("etcd0")
    shutil.rmtree(cluster.directory / "etcd0" / "data")
    shutil.move(backup_path, cluster.directory / "etcd0" / "data")
    cluster.start("etcd0")


def test_node_with_an_old_disk_starts_again_by_itself(cluster, create_volume, directory):
    volume = create_volume(size=MIB)
    store_path, old_store_path = cluster.get_store_path("node0"), directory / "old-store"
    cluster.stop("controller0", "node0")
    run_command("cp", "--sparse=always", store_path, old_store_path)
    back_up_etcd(cluster, directory / "first-backup")
    cluster.start("node0")
    cluster.stop("node1")  # So node0 has every write.
    with connect(volume.get_uri()) as handle:
        handle.pwrite(b"a" * MIB, 0)
    cluster.stop("node0")
    back_up_etcd(cluster, directory / "second-backup")

    restore_etcd(cluster, directory / "first-backup")
    old_store_path.rename(store_path)
    cluster.start("node0")
    log_size = len(cluster.read_log("node0"))
    restore_etcd(cluster, directory / "second-backup")
    cluster.wait_until(lambda: "is now held by" in cluster.read_log("node0")[log_size:],
                       "node0 has found the later claim")
    cluster.wait_until(lambda: "node0 is ready" in cluster.read_log("node0")[log_size:],
                       "node0 has started again")
    assert "behind its published progress" in cluster.read_log("node0")[log_size:]
    cluster.start("node1", "controller0")
    volume.wait_until_healthy()
    with connect(volume.get_uri()) as handle:
        assert handle.pread(MIB, 0) == b"a" * MIB
