"""On a full file system, `snapshot delete` exits 0 and frees nothing, so writes wait forever.

The control deletes a volume of the same size instead, which frees its space.
"""
from full_file_system import get_free_mib, mount_store_file_systems
from snapshot_helpers import *

VOLUME_BLOCKS = 64 * MIB // BLOCK


def main():
    with Cluster(journal="16M", store="1G", start=False) as cluster:
        mount_store_file_systems(cluster, 350, "ext4")
        cluster.up()
        for name in ("db", "spare"):
            cluster.create(name, "64M")
            fill_volume(cluster, name, "v0", VOLUME_BLOCKS)
        written_versions = []

        def write_versions():
            for version in (1, 2, 3):
                fill_volume(cluster, "db", f"v{version}", VOLUME_BLOCKS)
                written_versions.append(version)
                if version < 3:
                    cluster.cli("snapshot", "create", "db", f"s{version}", check=True)

        run_cli(cluster, "snapshot", "create", "db", "s0", check=True)
        writer = threading.Thread(target=within, args=(300, write_versions), daemon=True)
        writer.start()
        assert wait_for(lambda: max(get_free_mib(cluster)) < 4, 60), get_free_mib(cluster)
        writer.join(5)
        assert written_versions == [1, 2], written_versions
        note("the writer waits; free MiB:", get_free_mib(cluster))
        if IS_CONTROL:
            run_cli(cluster, "volume", "delete", "spare", "--yes", check=True)
        else:
            for name in ("s0", "s1", "s2"):
                run_cli(cluster, "snapshot", "delete", "db", name, "--yes")
            note("snapshots:", get_copy_counts(cluster, "db"))
        writer.join(45)
        note("free MiB:", get_free_mib(cluster))
        cluster.show()
        return not expect(
            written_versions == [1, 2, 3], "the writes complete within 45 s of the deletion"
        )


run_main(main)
