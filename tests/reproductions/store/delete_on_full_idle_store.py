"""Deleting a volume returns no space if the file system filled up while the store was idle.

Steps: three nodes, each store file on a file system of 400 MiB (tmpfs, or ext4 with --ext4).
Write 200 MiB to volume `old` and disconnect. An unrelated file then fills each file system.
Run `volume delete old`, and write 48 MiB to the volume `live`.

Expected (docs/disk-format.md "a deletion still completes and returns its space"): the command
exits 0, each file system gets about 200 MiB back, and the writes complete.
Actual: no space is returned, the writes hang, and restarting the nodes does not help.
With --control the file systems keep 1 MiB of free space.
"""
from full_file_system import *


def main():
    with Cluster(start=False) as cluster:
        mount_store_file_systems(cluster, 400, "ext4" if "--ext4" in sys.argv else "tmpfs")
        cluster.up()
        cluster.create("old", "256M")
        cluster.create("live", "256M")
        old, live = cluster.connect("old"), cluster.connect("live")
        write_range(old, 200)
        old.shutdown()
        time.sleep(3)
        for name in cluster.nodes:
            fill_file_system(cluster.path(name, "disk"))
            if IS_CONTROL:
                path = cluster.path(name, "disk", "other-data")
                os.truncate(path, os.path.getsize(path) - MIB)
        note("free MiB before the deletion:", get_free_mib(cluster))
        result = cluster.cli("volume", "delete", "old", "--yes")
        note(f"volume delete exits {result.returncode}: {result.text}")
        wait_for(lambda: min(get_free_mib(cluster)) > 150, 20)
        expect(
            min(get_free_mib(cluster)) > 150,
            f"the space returns; free MiB: {get_free_mib(cluster)}",
        )
        expect(
            within(20, lambda: write_range(live, 48)) is True,
            "48 MiB of writes complete within 20 s",
        )
        if failures:
            note("node0's log:\n" + cluster.log("node0", 2))
            cluster.show()
            cluster.kill(*cluster.nodes)
            cluster.start(*cluster.nodes)
            time.sleep(10)
            note("free MiB 10 s after a restart of all nodes:", get_free_mib(cluster))


run_main(main)
