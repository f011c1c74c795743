"""On full file systems, a read load starts shard moves that never end, and a volume loses its
quorum.

Steps: three nodes, each with its store on its own tmpfs. Ten attached volumes share a shard.
Another file fills each file system (--control leaves that out). The clients then only read, for up
to 40 s. One volume is deleted.
Expected: every volume's reads continue, and the deletion completes.
"""
from read_load import *


def main():
    with Cluster(journal="64M", store="8G", node=NODE_SETTINGS, start=False) as cluster:
        mount_store_file_systems(cluster, 300)
        cluster.up()
        create_volumes_in_first_shard(cluster)
        readers = attach_readers(cluster)
        time.sleep(5)  # The replicas flush the records of the attaches.
        for name in [] if IS_CONTROL else cluster.nodes:
            fill_file_system(cluster.path(name, "disk"))
        start_load(cluster, readers)
        for _ in range(40):
            time.sleep(1)
            if stalled_volumes := list_stalled_volumes(readers, 25):
                break
        note(
            "replies:",
            {volume: reader.reply_count.value for volume, reader in readers.items()},
            "finished moves:",
            count_moves(cluster),
        )
        if not expect(not stalled_volumes, f"reads continue; stalled for 25 s: {stalled_volumes}"):
            cluster.show()
        victim = readers.pop(stalled_volumes[0] if stalled_volumes else "second")
        victim.process.kill()
        result = cluster.cli("volume", "delete", victim.volume, "--yes", "--force", timeout=60)
        expect(
            result.returncode == 0,
            f"the deletion of {victim.volume} completes: {result.text[:300]}",
        )
        note("free MiB:", get_free_mib(cluster))
    finish(
        f"volumes without a completed read for 25 s: {stalled_volumes}; the deletion exited with"
        f" {result.returncode}"
    )


run_main(main)
