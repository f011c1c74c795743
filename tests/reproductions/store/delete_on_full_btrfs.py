"""On a full btrfs, deleting a volume returns no space.

Steps: three nodes, each store file on a btrfs of 500 MiB. Volume `old` is written sequentially
until the file systems are full and its writes wait. The operator runs `volume delete old --force`.

Expected: the command exits 0, and every file system gets its space back.
Actual: the command exits 1, and the stores that cannot write their journals keep the space.
With --control only 100 MiB are written.
"""
from full_file_system import *


def main():
    with Cluster(start=False) as cluster:
        mount_store_file_systems(cluster, 500, "btrfs")
        for name in cluster.nodes:  # A file that is not empty keeps copy-on-write.
            run("truncate", "-s", "2G", cluster.path(name, "disk", "store0.img"), check=True)
        cluster.up()
        cluster.create("old", "900M")
        handle = cluster.connect("old")
        within(30, lambda: write_range(handle, 100 if IS_CONTROL else 900))
        note("free MiB before the deletion:", get_free_mib(cluster))
        result = cluster.cli("volume", "delete", "old", "--yes", "--force")
        note(f"volume delete exits {result.returncode}: {result.text}")
        wait_for(lambda: min(get_free_mib(cluster)) > 300, 60)
        if not expect(
            min(get_free_mib(cluster)) > 300,
            f"the space returns; free MiB: {get_free_mib(cluster)}",
        ):
            note("the logs:\n" + "\n".join(cluster.log(name, 1) for name in cluster.nodes))


run_main(main)
