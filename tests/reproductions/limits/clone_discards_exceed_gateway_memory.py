"""Each outstanding discard of a clone holds 256 KiB that `memory_limit` does not count.

64 clones of one gateway each submit 128 discards of 4 KiB, as a guest with one full virtqueue
does, while two nodes are paused for 3 s. With --control the volumes are not clones. With
--no-fault no node is paused.
"""
import os
import signal
import sys
import time

from common import get_memory_mib
from harness import BLOCK, IS_CONTROL, MIB, Cluster, note, run_main

VOLUME_COUNT, DISCARD_COUNT = 64, 128
# memory_limit, clone_cache_size, and 0.5 MiB for each connection.
LIMIT_MIB = 1024 + 256 + VOLUME_COUNT // 2


def main():
    with Cluster(store="100G") as cluster:
        cluster.create("image", "4M")
        image = cluster.connect("image")
        image.pwrite(os.urandom(4 * MIB), 0)
        cluster.cli("snapshot", "create", "image", "v1", check=True)
        if IS_CONTROL:
            cluster.create("vm", "4M", "--count", VOLUME_COUNT)
        else:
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
        handles = [cluster.connect(f"vm-{index}") for index in range(VOLUME_COUNT)]
        for handle in handles:
            handle.pwrite(os.urandom(BLOCK), 0)
        paused_nodes = [] if "--no-fault" in sys.argv else cluster.nodes[:2]
        cluster.signal(signal.SIGSTOP, *paused_nodes)
        for index in range(DISCARD_COUNT):
            for handle in handles:
                handle.aio_trim(BLOCK, 2 * index * BLOCK, lambda error: 1)
        time.sleep(3)
        cluster.signal(signal.SIGCONT, *paused_nodes)
        for handle in handles:
            while handle.aio_in_flight() > 0:
                assert handle.poll(60_000), "a discard has not completed within 60 s"
        peak_mib = get_memory_mib(cluster, "gateway0", "VmHWM")
        note(f"the gateway's VmHWM is {peak_mib} MiB; its limit is {LIMIT_MIB} MiB")
        return peak_mib > LIMIT_MIB


run_main(main)
