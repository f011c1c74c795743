"""A store whose disk stalls buffers 4 MiB for each replica, beyond its documented 2.25 GiB.

800 volumes on 10 gateways write while node0's disk takes 1 MiB/s for up to 30 s. --control leaves
the disk unlimited.
"""
import resource

from common import get_memory_mib
from harness import IS_CONTROL, MIB, Cluster, note, run_main, wait_for
from load_tools import Bench, ThrottledDisks

VOLUME_COUNT, GATEWAY_COUNT = 800, 10
BUDGET_MIB = 2304 + 4  # 2.25 GiB a store, and 1.25 GiB per TiB for 3.1 GiB of extents.


def main():
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    with Cluster(
        "--gateways", GATEWAY_COUNT, start=False, journal="512M", store="1T", tmpfs_size="4G"
    ) as cluster:
        disks = ThrottledDisks(cluster, "1T", ["node0"])
        cluster.up()
        bench = Bench(
            cluster,
            "load",
            "--create",
            VOLUME_COUNT,
            "--size",
            "256K",
            "--keep",
            "--block-size",
            "64K",
            *(f"--gateway=gateway{index}" for index in range(GATEWAY_COUNT)),
            "--depth",
            1,
            "--rate",
            6000,
            "--duration",
            120,
            "--threads",
            2,
            "--poll-us",
            0,
        )
        assert wait_for(lambda: "measure" in open(bench.log_path).read(), 300), "no load started"
        disks.set_limits(write_bps=0 if IS_CONTROL else MIB)
        is_exceeded = wait_for(lambda: get_memory_mib(cluster, "node0", "RssAnon") > BUDGET_MIB, 30)
        note(
            f"node0 has {get_memory_mib(cluster, 'node0', 'RssAnon')} MiB of anonymous memory; the"
            f" budget is {BUDGET_MIB} MiB"
        )
        disks.set_limits(write_bps=0)
        return is_exceeded


run_main(main)
