"""On a full overcommitted store, a discard waits forever behind a snapshot's or a flatten's copy.

The discards would free 160 MiB. The control has neither the overwrite nor the flatten.
"""
from snapshot_helpers import *

EXTENT_BLOCKS = 1016


def main():
    with Cluster(journal="16M", store="500M", node="overcommit_ratio = 8") as cluster:
        cluster.create("db", "600M")
        handles = {"db": cluster.connect("db")}
        write_blocks(handles["db"], "old", 0, 10 * EXTENT_BLOCKS)
        run_cli(cluster, "snapshot", "create", "db", "backup", check=True)
        run_cli(cluster, "volume", "clone", "db", "clone", "--snapshot", "backup", check=True)
        handles["clone"] = cluster.connect("clone")
        for handle in handles.values():
            write_blocks(handle, "new", 40 * EXTENT_BLOCKS, 20 * EXTENT_BLOCKS)
        fill_overcommitted_stores(cluster)
        if not IS_CONTROL:
            handles["db"].aio_pwrite(nbd.Buffer.from_bytearray(bytearray(make_block("new", 0))), 0)
            handles["db"].poll(500)
            spawn_cli(cluster, "volume", "flatten", "clone")
        time.sleep(3)
        for name, handle in handles.items():
            outcome = within(
                20,
                lambda: handle.trim(20 * EXTENT_BLOCKS * BLOCK, 40 * EXTENT_BLOCKS * BLOCK) or True,
            )
            expect(outcome is True, f"a discard of 80 MiB of volume {name} completes within 20 s")
        note(cluster.log("node0", 1))
        return bool(failures)


run_main(main)
