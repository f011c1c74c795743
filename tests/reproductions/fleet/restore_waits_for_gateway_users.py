"""After a loss of etcd, the recovery waits until every gateway has an etcd user, which takes
quadratic time.

With --control, the cluster has certificates for 10 gateways instead of 700.
"""
import shutil

from harness import IS_CONTROL, WALBD, expect, run, run_main
from large_cluster import LargeCluster

GATEWAY_COUNT = 10 if IS_CONTROL else 700
MAX_RESTORE_SECONDS = 30
TIMEOUT_EXIT_CODE = 124


def main():
    with LargeCluster(nodes=3) as cluster:
        cluster.create("vm")
        backup_path = f"{cluster.root}/catalog.backup"
        cluster.cli("catalog", "backup", backup_path, check=True)
        # Issuing them offline only spares the script the same wait before the loss.
        run(
            WALBD,
            "cluster",
            "issue",
            "gateway",
            *[f"compute{index}" for index in range(GATEWAY_COUNT)],
            "--dir",
            cluster.dir,
            "--offline",
            check=True,
        )
        cluster.kill("etcd0")
        shutil.rmtree(cluster.path("etcd0", "data"))
        cluster.start("etcd0")
        result = cluster.cli("catalog", "restore", backup_path, timeout=MAX_RESTORE_SECONDS)
        assert result.returncode in (0, TIMEOUT_EXIT_CODE), result.text
        return not expect(
            result.returncode == 0,
            (
                f"one volume is restored within {MAX_RESTORE_SECONDS} s beside"
                f" {GATEWAY_COUNT} gateways"
            ),
        )


run_main(main)
