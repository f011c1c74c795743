"""A running volume freezes after a layout change while its neighbors saturate the host's link.

Steps: the link has 1 Gbit/s. 64 volumes of one gateway write 1 MiB requests at depth 4. Another
volume reads and writes 4 KiB at depth 1, and each request takes a few seconds. It is grown with
`volume resize`, so its writer starts a new epoch. No fault is injected. With --control it is not
resized.

Expected: no request takes 45 s.
Actual: a request waits for more than a minute, because each attach times out behind the neighbors'
queued writes and starts again.
"""
from common import *

NEIGHBOR_COUNT, RATE = int(os.environ.get("NEIGHBOR_COUNT", 64)), os.environ.get(
    "LINK_RATE", "1gbit"
)

try:
    with Cluster(store="16G", start=False) as cluster:
        enable_metrics(cluster)
        cluster.up()
        names = [f"neighbor{index}" for index in range(NEIGHBOR_COUNT)]
        for name in names + ["quiet"]:
            cluster.create(name, "8M")
        client = Client(cluster, "quiet", 1024, span=1, pause=0.05).go()
        run(
            "tc",
            "qdisc",
            "add",
            "dev",
            "lo",
            "root",
            "tbf",
            "rate",
            RATE,
            "burst",
            "1m",
            "latency",
            "20ms",
            check=True,
        )
        load = cluster.spawn(
            WALBD,
            "bench",
            *[word for name in names for word in ("--uri", cluster.uri(name))],
            "--overwrite",
            "--pattern",
            "sequential",
            "--block-size",
            "1M",
            "--depth",
            4,
            "--duration",
            140,
            "--warmup",
            0,
            "--threads",
            1,
            "--poll-us",
            0,
            "--quiet",
        )
        time.sleep(20)
        note(f"longest request before the change: {client.stall()} s")
        if "--control" not in sys.argv:
            cluster.cli("volume", "resize", "quiet", "--size", "16M", check=True)
        time.sleep(100)
        assert load.poll() is None
        note(
            {
                event: count
                for event, count in get_events(cluster, "gateway0").items()
                if event.startswith("writer.")
            }
        )
        note(
            "".join(
                [
                    line.rstrip()[:200] + "\n"
                    for line in open(cluster.path("gateway0", "log"))
                    if "volume quiet:" in line
                ][-12:]
            )
        )
        expect(
            client.stall() < 45 and not client.errors,
            f"the longest request took {client.stall()} s",
        )
except Exception as error:
    print("set-up failed:", repr(error), flush=True)
    os._exit(2)
finish(f"longest request {client.stall()} s")
