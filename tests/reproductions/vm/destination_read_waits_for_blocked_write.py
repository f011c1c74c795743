"""On full file systems, one write that cannot commit blocks the reads of a handover's destination.

--control leaves out the write that cannot commit.
"""
import os
import time

from harness import BLOCK, MIB, run, within
from vm import IS_CONTROL, VmCluster, note, run_main


def main():
    with VmCluster(journal="8M", start=False) as cluster:
        for node in ("node1", "node2"):
            cluster.mount_tmpfs(f"{cluster.root}/{node}", "200M")
            cluster.edit(node, r'path = "[^"]*"', f'path = "{cluster.root}/{node}/store.img"')
        cluster.up()
        cluster.create("db0", "256M")
        source = cluster.connect("db0")
        source.pwrite(b"a" * BLOCK, 0)
        cluster.run_command("volume", "handover", "start", "db0", "--to", "gateway1")
        destination = cluster.connect("db0", "gateway1")
        for node in ("node1", "node2"):
            run("dd", "if=/dev/zero", f"of={cluster.root}/{node}/filler", "bs=4k")
        if not IS_CONTROL:
            reader = cluster.connect("db0")
            assert any(
                within(3, lambda: source.pwrite(os.urandom(MIB), index * MIB) or True) is None
                for index in range(1, 200)
            ), "no write waits"
            assert within(5, lambda: reader.pread(1, 0)) == b"a", "the source cannot read"
        latencies = []
        for _ in range(10):
            start = time.monotonic()
            if within(20, lambda: destination.pread(1, 0)) != b"a":
                return f"a destination's read got no answer in 20 s; earlier latencies: {latencies}"
            latencies.append(round(time.monotonic() - start, 2))
            if latencies[-1] > 5:
                return f"a destination's read took {latencies[-1]} s; latencies: {latencies}"
        note("latencies", latencies)


run_main(main)
