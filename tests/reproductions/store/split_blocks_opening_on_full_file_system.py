"""A store whose file system fills up during its split does not open, so no deletion can free it.

Steps: node0 has a store with one shard, on its own tmpfs. It is stopped, and `max_shard_count` is
raised. Another file leaves 0, 16, 32, ... KiB free, and the node is started for each amount, until
the store has been split (--control leaves 1 MiB free). A volume is then deleted.
Expected: the store serves after each start, with one shard or with all.
"""
from full_file_system import *


def main():
    with Cluster(
        journal="64M", node="max_shard_count = 1\nmin_shard_journal_size = '8M'", start=False
    ) as cluster:
        mount_store_file_systems(cluster, 200)
        cluster.up()
        cluster.create("unused", "64M")
        handle = cluster.connect("unused")
        write_range(handle, 8)
        handle.shutdown()
        cluster.stop("node0")
        cluster.edit("node0", "max_shard_count = 1", "max_shard_count = 8")
        directory = cluster.path("node0", "disk")
        other_path = os.path.join(directory, "other-data")

        def list_starts():
            return re.findall(
                r" serves .* in (\d+) shards", open(cluster.path("node0", "log")).read()
            )

        for free_kib in [1024] if IS_CONTROL else range(0, 512, 16):
            cluster.kill("node0")
            fill_file_system(directory)
            os.truncate(other_path, os.path.getsize(other_path) - free_kib * 1024)
            start_count = len(list_starts())
            cluster.start("node0", wait=False)
            is_serving = bool(wait_for(lambda: len(list_starts()) > start_count, 30))
            if not is_serving or list_starts()[-1] != "1":
                break
        if not expect(is_serving, f"with {free_kib} KiB free, the store serves within 30 s"):
            note("log of node0:\n" + cluster.log("node0", 2))
            note(
                "deletion:",
                cluster.cli("volume", "delete", "unused", "--yes", timeout=60).text[:300],
            )
            wait_for(lambda: get_free_mib(cluster)[0] > 0, 10)
            note("free MiB:", get_free_mib(cluster))
            os.remove(other_path)
            note(
                "seconds until it serves after the removal of the other file:",
                wait_for(lambda: len(list_starts()) > start_count, 20),
            )
    finish(f"the store serves after a start with {free_kib} KiB free: {is_serving}")


run_main(main)
