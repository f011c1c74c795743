"""Reads of many clones fill the request slots of their parent's replicas, so its repair cannot run.

128 clones read inherited blocks at depth 32, from disks with 2,000 reads/s. The parent of 256 MiB
then loses a node, which is drained. With --control the clones read at depth 4, which saturates the
same replicas with fewer requests.
"""
import os
import time

from harness import IS_CONTROL, MIB, Cluster, note, run_main
from load_tools import Bench, ThrottledDisks

CLONE_COUNT, PARENT_SIZE = 128, 256 * MIB
TIMEOUT_SECONDS = 40


def main():
    with Cluster(
        start=False,
        nodes=4,
        journal="64M",
        store="1T",
        tmpfs_size="12G",
        controller="rebalance = false",
    ) as cluster:
        disks = ThrottledDisks(cluster, "1T")
        # A cache of 0 bytes stands in for a parent that is much larger than the default cache.
        cluster.edit("gateway0", r"\[gateway\]", "[gateway]\nclone_cache_size = 0")
        cluster.up()
        cluster.create("image", PARENT_SIZE)
        image, data = cluster.connect("image"), os.urandom(16 * MIB)
        for offset in range(0, PARENT_SIZE, len(data)):
            image.pwrite(data, offset)
        image.shutdown()
        cluster.cli("snapshot", "create", "image", "v1", check=True)
        cluster.cli(
            "volume", "clone", "image", "vm", "--snapshot", "v1", "--count", CLONE_COUNT, check=True
        )
        disks.set_limits(read_iops=2000)
        bench = Bench(
            cluster,
            "clones",
            *(f"--uri={cluster.uri(f'vm-{index}')}" for index in range(CLONE_COUNT)),
            "--overwrite",
            "--no-verify",
            "--read-percent",
            100,
            "--depth",
            4 if IS_CONTROL else 32,
            "--duration",
            600,
            "--threads",
            2,
            "--poll-us",
            0,
        )
        time.sleep(3)
        lost_node = cluster.replicas("image")[0]["node"]
        cluster.kill(lost_node)
        cluster.spawn(
            cluster.executable,
            "--config",
            cluster.path("walbd.toml"),
            "node",
            "drain",
            lost_node,
            log=cluster.path("drain.log"),
        )
        start_time, is_repaired = time.monotonic(), False
        while time.monotonic() - start_time < TIMEOUT_SECONDS and not is_repaired:
            time.sleep(5)
            replicas = cluster.replicas("image")
            note(
                [
                    (replica["node"], replica["condition"], replica["resync_remaining_blocks"])
                    for replica in replicas
                ]
            )
            is_repaired = sum(replica["condition"] == "current" for replica in replicas) >= 3
        assert bench.is_running(), "the load has ended early"
        note(f"the parent is repaired: {is_repaired}, after {time.monotonic() - start_time:.0f} s")
        return not is_repaired


run_main(main)
