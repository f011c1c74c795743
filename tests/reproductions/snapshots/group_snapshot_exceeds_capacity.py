"""A snapshot of several volumes is accepted although the stores can reserve space for only one.

The control takes the snapshots one at a time, and the second one is refused.
"""
from snapshot_helpers import *

VOLUME_BLOCKS = 20 * 1016
NAMES = ["data0", "data1", "data2"]


def get_statistics(cluster):
    return cluster.status()["nodes"][0]["stores"][0]["statistics"]


def main():
    with Cluster(journal="16M", store="560M") as cluster:
        for name in NAMES:
            cluster.create(name, VOLUME_BLOCKS * BLOCK)
            fill_volume(cluster, name, "old", VOLUME_BLOCKS)
        cluster.create("other", VOLUME_BLOCKS * BLOCK)
        statistics = get_statistics(cluster)
        note(
            "reserved",
            statistics["reserved_bytes"] // MIB,
            "of",
            statistics["capacity_bytes"] // MIB,
            "MiB",
        )
        for names in [[name] for name in NAMES] if IS_CONTROL else [NAMES]:
            run_cli(cluster, "snapshot", "create", *names, "backup")
        time.sleep(3)
        statistics = get_statistics(cluster)
        note(
            "reserved",
            statistics["reserved_bytes"] // MIB,
            "of",
            statistics["capacity_bytes"] // MIB,
            "MiB",
        )
        expect(
            statistics["reserved_bytes"] <= statistics["capacity_bytes"],
            "the reservations fit in the store",
        )
        for name in [*NAMES, "other"]:
            outcome = within(20, lambda: fill_volume(cluster, name, "new", VOLUME_BLOCKS) or True)
            expect(outcome is True, f"volume {name} can be written within 20 s")
        cluster.show()
        return bool(failures)


run_main(main)
