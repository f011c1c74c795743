"""After the upgrade from release 0.3, stores that share volumes close for their splits at the same
time.

The cluster has 20,000 volumes on 48 stores. With --control it has 600 on 6, so the check before a
split is short, and the splits are rare.
"""
import datetime
import itertools
import json
import re

from harness import IS_CONTROL, WALBD_0_3, expect, note, run_main
from large_cluster import LargeCluster, upgrade_cluster

STORES_PER_NODE = 1 if IS_CONTROL else 8
ATTACHED_COUNT = 600
VOLUME_COUNT = ATTACHED_COUNT if IS_CONTROL else 20_000
LOAD_SECONDS = 60
MIN_OVERLAP_SECONDS = 0.2
LOG_PATTERN = re.compile(r"(\S+ \S+) info store (\w+) (restarts to get its shards|on .* serves)")


def list_closed_intervals(cluster):
    """Returns (store_id, close_time, open_time) for each split."""
    intervals, close_times = [], {}
    for name in cluster.nodes:
        for match in filter(None, map(LOG_PATTERN.match, open(cluster.path(name, "log")))):
            store_id, event_time = match[2], datetime.datetime.fromisoformat(match[1]).timestamp()
            if match[3].startswith("restarts"):
                close_times[store_id] = event_time
            elif store_id in close_times:
                intervals.append((store_id, close_times.pop(store_id), event_time))
    return intervals


def main():
    with LargeCluster(
        "--stores-per-node",
        STORES_PER_NODE,
        nodes=6,
        executable=WALBD_0_3,
        controller="rebalance = false",
    ) as cluster:
        cluster.cli("volume", "create", "vm", "--size", "1G", "--count", VOLUME_COUNT, check=True)
        upgrade_cluster(cluster)
        uris = [f"--uri={cluster.uri(f'vm-{index}')}" for index in range(ATTACHED_COUNT)]
        report = json.loads(
            cluster.cli(
                "bench",
                *uris,
                "--overwrite",
                "--span",
                "32K",
                "--poll-us",
                0,
                "--warmup",
                0,
                "--duration",
                LOAD_SECONDS,
                "--depth",
                1,
                "--rate",
                6000,
                "--threads",
                1,
                "--json",
                "--quiet",
                check=True,
            ).stdout
        )
        store_sets = [
            {replica["store_id"] for replica in volume["replicas"]}
            for volume in cluster.get_status()["volumes"]
        ]
        intervals, outage_count = list_closed_intervals(cluster), 0
        assert intervals, "no store was split"
        for first, second in itertools.combinations(intervals, 2):
            overlap_seconds = min(first[2], second[2]) - max(first[1], second[1])
            shared_count = sum({first[0], second[0]} <= store_ids for store_ids in store_sets)
            if overlap_seconds > MIN_OVERLAP_SECONDS and shared_count:
                note(
                    f"stores {first[0]} and {second[0]} share {shared_count} volumes, and were both"
                    f" closed for {overlap_seconds:.1f} s"
                )
                outage_count += 1
        return not expect(
            outage_count == 0,
            (
                f"{outage_count} pairs of {len(intervals)} splits removed quorums, and the longest"
                f" request took {report['longest_stall_ms']:.0f} ms"
            ),
        )


run_main(main)
