"""When clones overload their parent's replicas, some complete no read for many seconds.

128 clones read inherited blocks at depth 32 for 30 s, from disks with 2,000 reads/s. Nothing
fails. With --control the volumes are no clones, and read their own blocks from the same disks.
"""
import os
import re

from harness import IS_CONTROL, MIB, Cluster, note, run_main
from load_tools import Bench, ThrottledDisks

VOLUME_COUNT, PARENT_SIZE = 128, 128 * MIB
MAX_STALL_MS = 6000


def fill_volume(cluster, name, size):
    handle, data = cluster.connect(name), os.urandom(MIB)
    for offset in range(0, size, len(data)):
        handle.pwrite(data, offset)
    handle.shutdown()


def main():
    with Cluster(start=False, journal="64M", store="1T", tmpfs_size="6G") as cluster:
        disks = ThrottledDisks(cluster, "1T")
        # A cache of 0 bytes stands in for a parent that is much larger than the default cache.
        cluster.edit("gateway0", r"\[gateway\]", "[gateway]\nclone_cache_size = 0")
        cluster.up()
        names = [f"vm-{index}" for index in range(VOLUME_COUNT)]
        if IS_CONTROL:
            cluster.create("vm", PARENT_SIZE // VOLUME_COUNT, "--count", VOLUME_COUNT)
            for name in names:
                fill_volume(cluster, name, PARENT_SIZE // VOLUME_COUNT)
        else:
            cluster.create("image", PARENT_SIZE)
            fill_volume(cluster, "image", PARENT_SIZE)
            cluster.cli("snapshot", "create", "image", "v1", check=True)
            cluster.cli(
                "volume",
                "clone",
                "image",
                "vm",
                "--snapshot",
                "v1",
                "--count",
                VOLUME_COUNT,
                check=True,
            )
        disks.set_limits(read_iops=2000)
        result = Bench(
            cluster,
            "readers",
            *(f"--uri={cluster.uri(name)}" for name in names),
            "--overwrite",
            "--no-verify",
            "--read-percent",
            100,
            "--depth",
            32,
            "--duration",
            30,
            "--threads",
            2,
            "--poll-us",
            0,
        ).wait_for_result(150)
        assert result["error"] is None, result["error"]
        causes = re.findall(
            r"a request waits, because (.*)", open(cluster.path("gateway0", "log")).read()
        )
        note(f"{len(causes)} warnings, such as {causes[:1]}")
        note("read latencies in ms:", result["reads"]["latency_ms"])
        note(
            "the longest time in which a volume completed no read:"
            f" {result['longest_stall_ms']:.0f} ms"
        )
        return result["longest_stall_ms"] > MAX_STALL_MS


run_main(main)
