"""While many volumes are deleted, `status` reports a cluster without a fault as unavailable.

With --control, the same volumes are deleted one at a time per command, by two commands at once.
"""
import json
import threading

from harness import IS_CONTROL, expect, note, run_main
from large_cluster import LargeCluster, run_concurrently

KEPT_COUNT = 6000
DELETED_COUNT = 200 if IS_CONTROL else 3000
NAMES_PER_COMMAND = 1 if IS_CONTROL else 1000
JOB_COUNT = 2 if IS_CONTROL else 3
ROUND_COUNT = 3


def main():
    with LargeCluster(nodes=9) as cluster:
        cluster.cli("volume", "create", "vm", "--size", "1G", "--count", KEPT_COUNT, check=True)
        names = [f"old-{index}" for index in range(DELETED_COUNT)]
        groups = [
            names[first : first + NAMES_PER_COMMAND]
            for first in range(0, DELETED_COUNT, NAMES_PER_COMMAND)
        ]
        status_count, wrong_reports = 0, []
        for _ in range(ROUND_COUNT):
            cluster.cli(
                "volume", "create", "old", "--size", "1G", "--count", DELETED_COUNT, check=True
            )
            assert cluster.healthy()
            deletion = threading.Thread(
                target=run_concurrently,
                args=(
                    lambda group: cluster.cli("volume", "delete", *group, "--yes", check=True),
                    groups,
                    JOB_COUNT,
                ),
            )
            deletion.start()
            while deletion.is_alive():
                status = cluster.get_status()
                status_count += 1
                unavailable = [
                    volume for volume in status["volumes"] if volume["health"] == "unavailable"
                ]
                if unavailable and all(volume["name"].startswith("old-") for volume in unavailable):
                    note(
                        f"health {status['health']}, {len(unavailable)} volumes unavailable:",
                        json.dumps(status["problems"])[:700],
                    )
                    wrong_reports.append(len(unavailable))
            assert len(cluster.get_status()["volumes"]) == KEPT_COUNT, "a deletion failed"
            if wrong_reports:
                break
        return not expect(
            not wrong_reports,
            (
                f"{len(wrong_reports)} of {status_count} runs of `status` reported up to "
                f"{max(wrong_reports, default=0)} deleted volumes as unavailable"
            ),
        )


run_main(main)
