"""One read that waits makes the gateway keep every later read, so its memory and time per read grow
without bound.

Steps: kill node2 and damage one block on the other two nodes. Submit a read of that block, which
waits for node2. Read an undamaged block in batches for 40 s.

Expected: the other reads cost as much gateway CPU time at the end as at the start.
Actual: the cost per read keeps growing, and so does the gateway's memory.
--control leaves out the read of the damaged block.
"""
from scenario import *


def sample_gateway(cluster):
    fields = open(f"/proc/{cluster.pid('gateway0')}/stat").read().split()
    return (int(fields[13]) + int(fields[14])) / os.sysconf("SC_CLK_TCK"), int(
        fields[23]
    ) * BLOCK // MIB


def measure_read_cost(cluster, handle, duration):
    """Returns the gateway's CPU time per read, in microseconds."""
    start_cpu_seconds, read_count, end_time = (
        sample_gateway(cluster)[0],
        0,
        time.monotonic() + duration,
    )
    while time.monotonic() < end_time:
        cookies = [handle.aio_pread(buffer, 0) for buffer in buffers]
        while handle.aio_in_flight():
            handle.poll(-1)
        read_count += sum(map(handle.aio_command_completed, cookies))
    cpu_seconds, resident_mib = sample_gateway(cluster)
    cost = (cpu_seconds - start_cpu_seconds) / read_count * 1e6
    note(
        f"{read_count // duration} reads/s, {cost:.0f} us of gateway CPU time each,"
        f" {resident_mib} MiB resident"
    )
    return cost


buffers = [nbd.Buffer(BLOCK) for _ in range(32)]
with Cluster() as cluster:
    cluster.create("volume")
    handle, waiting_handle = cluster.connect("volume"), cluster.connect("volume")
    handle.pwrite(make_block("intact") + make_block("damaged"), 0)
    time.sleep(1.5)
    cluster.kill("node2")
    assert damage_copies(cluster, "node0", "damaged") and damage_copies(cluster, "node1", "damaged")
    initial_cost = measure_read_cost(cluster, handle, 5)
    if not IS_CONTROL:
        waiting_handle.aio_pread(nbd.Buffer(BLOCK), BLOCK)
    costs = [measure_read_cost(cluster, handle, 10) for _ in range(4)]
    expect(
        costs[-1] < 4 * initial_cost,
        f"a read costs {costs[-1] / initial_cost:.1f} times as much as at the start",
    )
finish("waiting read")
