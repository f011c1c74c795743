"""A snapshot rotation fills etcd's quota, after which no replica is replaced.

Each rotation of a volume with 255 snapshots writes its 30 KB record three times. The default quota
of 2 GiB lasts for 23,000 rotations, which is less than one pass over 40,000 volumes. This script
divides the quota and the 30,000 rotations by 32. With --control the volumes have 2 snapshots.
"""
import collections
import os
import time

from harness import IS_CONTROL, MIB, expect, note, run_main, wait_for
from large_cluster import ApiClient, LargeCluster, run_concurrently

VOLUME_COUNT = 4
SNAPSHOT_COUNT = 2 if IS_CONTROL else 255
ROTATION_COUNT = 30_000 // 32
QUOTA_BYTES = 2048 * MIB // 32
TIMEOUT_SECONDS = 280


def format_snapshot_name(index):
    return f"hourly-{index:010}"


def main():
    with LargeCluster(nodes=4, controller="node_down_timeout_seconds = 3", start=False) as cluster:
        with open(cluster.path("etcd0", "etcd.yml"), "a") as config_file:
            config_file.write(f"quota-backend-bytes: {QUOTA_BYTES}\n")
        cluster.up()
        cluster.cli("volume", "create", "vm", "--size", "1G", "--count", VOLUME_COUNT, check=True)
        address = cluster.cli("api", "url", check=True).stdout.strip().removeprefix("https://")
        deadline = time.monotonic() + TIMEOUT_SECONDS
        errors = collections.Counter()

        def rotate_snapshots(volume_index):
            """Returns the number of rotations."""
            api = ApiClient(cluster, address)
            prefix = f"/volumes/vm-{volume_index}/snapshots/"
            for index in range(SNAPSHOT_COUNT + ROTATION_COUNT // VOLUME_COUNT):
                requests = [("PUT", index)] + [("DELETE", index - SNAPSHOT_COUNT)] * (
                    index >= SNAPSHOT_COUNT
                )
                for method, snapshot_index in requests:
                    status, body = api.send_request(
                        method, prefix + format_snapshot_name(snapshot_index)
                    )
                    if not 200 <= status < 300:
                        errors[str(body)[:200]] += 1
                if volume_index == 0 and index % 100 == 0:
                    note(f"after snapshot {index}, etcd's database has {get_database_mib()} MiB")
                if errors.total() > VOLUME_COUNT or time.monotonic() > deadline:
                    break
            return max(index + 1 - SNAPSHOT_COUNT, 0)

        def get_database_mib():
            return os.path.getsize(cluster.path("etcd0", "data", "member", "snap", "db")) // MIB

        rotation_count = sum(run_concurrently(rotate_snapshots, range(VOLUME_COUNT), VOLUME_COUNT))
        note(f"{rotation_count} rotations; errors: {errors.most_common(1)}")
        has_alarm = "NOSPACE" in cluster.etcdctl("alarm", "list").text
        cluster.kill("node0")
        repair_seconds = wait_for(lambda: cluster.count_replicas_by_node()["node0"] == 0, 25, 1)
        return not expect(
            repair_seconds and not has_alarm,
            (
                f"after {rotation_count} rotations etcd has {get_database_mib()} MiB and"
                f" {'a' if has_alarm else 'no'} NOSPACE alarm, and a dead node's replicas are"
                f" {'' if repair_seconds else 'not '}replaced"
            ),
        )


run_main(main)
