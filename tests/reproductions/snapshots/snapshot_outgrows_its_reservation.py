"""A snapshot grows to 125% of its reservation, and the writes to a store without overcommit stop.

The guest rewrites a quarter of each extent, discards the volume as `mkfs` does, and fills it again.
The control omits the discard.
"""
from snapshot_helpers import *

EXTENT_BLOCKS, EXTENT_COUNT = 1016, 48
VOLUME_BLOCKS = EXTENT_BLOCKS * EXTENT_COUNT


def note_space(cluster):
    status = cluster.status()
    statistics = status["nodes"][0]["stores"][0]["statistics"]
    note(
        (
            f"reserved {statistics['reserved_bytes'] // MIB} of"
            f" {statistics['capacity_bytes'] // MIB} MiB;"
        ),
        f"the snapshot has {status['volumes'][0]['snapshot_allocated_bytes'] // MIB} MiB",
    )
    return statistics["reserved_bytes"] <= statistics["capacity_bytes"]


def main():
    with Cluster(journal="16M", store="476M") as cluster:
        cluster.create("db", VOLUME_BLOCKS * BLOCK)
        handle = cluster.connect("db")
        write_blocks(handle, "v0", 0, VOLUME_BLOCKS)
        if run_cli(cluster, "snapshot", "create", "db", "backup").returncode != 0:
            return False
        time.sleep(2)
        note_space(cluster)
        for index in range(EXTENT_COUNT):
            write_blocks(handle, "v1", index * EXTENT_BLOCKS, 250)
        time.sleep(3)
        if not IS_CONTROL:
            handle.trim(VOLUME_BLOCKS * BLOCK, 0)
            time.sleep(3)
        outcome = within(30, lambda: write_blocks(handle, "v2", 0, VOLUME_BLOCKS) or True)
        expect(note_space(cluster), "the reservations fit in the store")
        expect(outcome is True, "the volume can be filled again within 30 s")
        cluster.show()
        return bool(failures)


run_main(main)
