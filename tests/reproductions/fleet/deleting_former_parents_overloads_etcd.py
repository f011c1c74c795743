"""One `volume delete` of volumes that once had a clone reads the whole catalog for each of them.

With 40,000 volumes the command times out, and etcd grows to 2 GiB. This script has fewer, and
counts the bytes that etcd sends. With --control, the snapshots were never cloned.
"""
import re

from harness import IS_CONTROL, expect, run_main
from large_cluster import LargeCluster, run_concurrently

VOLUME_COUNT = 2000
DELETED_COUNT = 32
MAX_LISTING_COUNT = 8


def get_written_bytes(cluster):
    with open(f"/proc/{cluster.pid('etcd0')}/io") as io_file:
        return int(re.search(r"wchar: (\d+)", io_file.read())[1])


def count_etcd_bytes(cluster, *argv):
    """Returns the bytes that etcd writes to sockets and files during one command."""
    initial_bytes = get_written_bytes(cluster)
    cluster.cli(*argv)
    return get_written_bytes(cluster) - initial_bytes


def main():
    with LargeCluster(nodes=3) as cluster:
        cluster.cli("volume", "create", "vm", "--size", "1G", "--count", VOLUME_COUNT, check=True)
        names = [f"vm-{index}" for index in range(DELETED_COUNT)]
        cluster.cli("snapshot", "create", *names, "base", check=True)

        def clone_and_delete(name):
            cluster.cli(
                "volume", "clone", name, f"copy-of-{name}", "--snapshot", "base", check=True
            )
            cluster.cli("volume", "delete", f"copy-of-{name}", "--yes", check=True)

        run_concurrently(clone_and_delete, [] if IS_CONTROL else names, 4)
        listing_bytes = count_etcd_bytes(cluster, "volume", "list")
        listing_count = (
            count_etcd_bytes(cluster, "volume", "delete", *names, "--yes") / listing_bytes
        )
        return not expect(
            listing_count <= MAX_LISTING_COUNT,
            (
                f"deleting {DELETED_COUNT} volumes costs etcd {listing_count:.1f} listings of the"
                " catalog"
            ),
        )


run_main(main)
