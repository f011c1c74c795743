"""After one short pause of its peers, every read waits for a replica with a slow disk.

Steps: the disk of the replica with the lowest id takes 700 ms for each read. A client reads one
block at a time. Pause the two other nodes for 1 s.

Expected: after the pause, the other replicas answer within milliseconds, as before it.
Actual: every read takes 700 ms, for as long as the client continues.
--control leaves out the pause.
"""
from faulty_file_system import *


def read_blocks(handle, duration):
    """Returns the latency of each read."""
    latencies, end_time = [], time.monotonic() + duration
    while time.monotonic() < end_time:
        start_time = time.monotonic()
        handle.pread(BLOCK, random.randrange(2048) * BLOCK)
        latencies.append(time.monotonic() - start_time)
        time.sleep(0.002)
    return latencies


def main():
    cluster = Cluster(journal="4M", start=False)
    mount_faulty_file_systems(cluster, cluster.nodes)
    with cluster:
        cluster.up()
        cluster.create("volume")
        handle = cluster.connect("volume")
        write_range(handle, 16)
        time.sleep(2)
        replicas = sorted(cluster.replicas("volume"), key=lambda replica: replica["id"])
        slow_node, *peers = [replica["node"] for replica in replicas]
        set_fault(cluster, slow_node, "slow-reads", True)
        note(f"{len(read_blocks(handle, 3))} reads in 3 s beside the slow disk")
        if not IS_CONTROL:
            cluster.signal(signal.SIGSTOP, *peers)
            threading.Timer(1, cluster.signal, (signal.SIGCONT, *peers)).start()
        read_blocks(handle, 5)
        latencies = sorted(read_blocks(handle, 15))
        median = latencies[len(latencies) // 2]
        expect(median < 0.35, f"{len(latencies)} reads in 15 s, median {median * 1000:.0f} ms")


run_main(main)
