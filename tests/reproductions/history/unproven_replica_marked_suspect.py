"""A replica that restarts its log after 64 missed epochs is reported as rolled back.

node2 crashes under load, and 40 canceled handovers start 80 epochs of the attached volume. node1
stops, and node2 returns on a slow disk. It truncates its log to its commit seq for a resync, the
writer reports the truncated entries as lost, and the volume is unavailable with two intact
replicas. `--control` cancels 3 handovers.
"""
from faulty_file_system import *
from scenario import *


def main():
    with Cluster("--gateways", 2, start=False, journal="256M") as cluster:
        mount_faulty_file_systems(cluster, ["node2"])
        cluster.up()
        cluster.create("volume0")
        handle = cluster.connect("volume0")
        assert cluster.healthy(), "the volume is not healthy before the fault"
        # With node1 paused, each commit needs the acknowledgement of node2.
        cluster.signal(signal.SIGSTOP, "node1")
        set_fault(cluster, "node2", "slow", True)
        for _ in range(2):
            for index in range(0, 4096, 2):
                handle.aio_pwrite(make_block("data"), index * BLOCK, lambda error: 1)
            while handle.aio_in_flight():
                handle.poll(-1)
        cluster.kill("node2")
        cluster.signal(signal.SIGCONT, "node1")
        for _ in range(3 if IS_CONTROL else 40):
            cluster.cli("volume", "handover", "start", "volume0", "--to", "gateway1", check=True)
            handle.pwrite(make_block("other"), BLOCK)
            cluster.cli("volume", "handover", "end", "volume0", check=True)
            handle.pwrite(make_block("other"), BLOCK)
        cluster.stop("node1")
        cluster.start("node2")
        label = within(30, lambda: get_label(handle.pread(BLOCK, 0)))
        note(f"read returned {label}\n" + cluster.log("node2", 4))
        cluster.show()
        return label is None and "will be replaced" in cluster.log("node2", 100)


run_main(main)
