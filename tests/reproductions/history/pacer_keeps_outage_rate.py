"""Beside one replica with a high latency, the write pacer keeps the rate of a past outage for tens
of seconds.

node2 answers 50 ms late. node1 restarts, so for some seconds the quorum includes node2. When all
three replicas are current again, the client's rate should return at once. --control leaves out the
restart.
"""
from scenario import *

DEPTH, PROXY_PORT = 8, 18900
PROXY_PATH = os.path.join(os.path.dirname(__file__), "../helpers/delay_proxy.py")


def measure_rates(handle, seconds):
    """Returns the 4 KiB writes completed in each second, with DEPTH of them outstanding."""
    buffer, rates = nbd.Buffer.from_bytearray(bytearray(make_block("data"))), []
    for _ in range(seconds):
        end_time, write_count = time.monotonic() + 1, 0
        while time.monotonic() < end_time:
            while handle.aio_in_flight() < DEPTH:
                handle.aio_pwrite(
                    buffer, random.randrange(1024) * BLOCK, completion=lambda error: 1
                )
                write_count += 1
            handle.poll(20)
        rates.append(write_count)
    return rates


with Cluster(journal="256M", start=False) as cluster:
    cluster.spawn(sys.executable, PROXY_PATH, PROXY_PORT, cluster.port("node2"), 0.05)
    cluster.edit("node2", r"\nlisten = ", f'\nadvertise = "127.0.0.1:{PROXY_PORT}"\nlisten = ')
    cluster.up()
    cluster.create("volume")
    handle = cluster.connect("volume")
    rates_before = measure_rates(handle, 10)
    note("before:", rates_before)
    if not IS_CONTROL:
        threading.Thread(target=cluster.stop, args=("node1",)).start()
        note("without node1:", measure_rates(handle, 12))
        threading.Thread(target=cluster.start, args=("node1",)).start()
        note("node1 starts:", measure_rates(handle, 3))
    replicas = []
    threading.Thread(target=lambda: replicas.extend(cluster.replicas("volume"))).start()
    rates_after = measure_rates(handle, 10)
    note("after:", rates_after)
    note([(replica["node"], replica["state"]) for replica in replicas])
    median_before, mean_after = sorted(rates_before)[5], sum(rates_after) // 10
    expect(
        mean_after > median_before / 4,
        f"{mean_after} writes/s in the first 10 s with node1 back, against {median_before} before",
    )
finish(f"{mean_after} writes/s after, and {median_before} before")
