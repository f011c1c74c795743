"""An NBD read of a snapshot that a forced recovery has lost neither completes nor fails.

With --control, the surviving replica has the snapshot.
"""
from snapshot_helpers import *

READ_TIMEOUT_SECONDS = 30


def main():
    with Cluster() as cluster:
        cluster.create("db")
        fill_volume(cluster, "db", "old", 16)
        assert cluster.healthy()
        if not IS_CONTROL:
            cluster.stop("node0")
        run_cli(cluster, "snapshot", "create", "db", "backup", check=True)
        time.sleep(2)
        cluster.kill("node1", "node2")
        for node in ("node1", "node2"):
            os.unlink(cluster.path(node, "store0.img"))
        cluster.start(*(cluster.nodes[1:] if IS_CONTROL else cluster.nodes))
        recovery = ("volume", "force-recover", "db", "--yes", "--client-stopped")
        assert wait_for(lambda: run_cli(cluster, *recovery).returncode == 0, 120, 2)
        assert wait_for(lambda: has_three_current_replicas(cluster, "db"), 120)
        note("copies:", get_copy_counts(cluster, "db"))
        result = within(
            READ_TIMEOUT_SECONDS, lambda: cluster.connect("db@snapshot:backup").pread(BLOCK, 0)
        )
        return not expect(result is not None, f"the read ends within {READ_TIMEOUT_SECONDS} s")


run_main(main)
