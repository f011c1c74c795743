"""Stores repeatedly disconnect an unmodified confined gateway whose volumes read at the same time.

Steps: a gateway from `cluster issue` (confined, the default) has 64 granted volumes on three nodes,
behind a 10 Gbit/s link. Each volume reads 1 MiB requests at depth 16 for 15 s. No fault is
injected.
With --control the depth is 2.

Expected: no connection closes. docs/access-control.md describes the limit of 512 MiB of unread
replies as a defense against a modified gateway.
Actual: all three stores close the gateway's connections with "leaves more than 512 MiB unread", and
every volume on those connections loses that replica, or its quorum, until it has attached again.
"""
from common import *

DEPTH = 2 if "--control" in sys.argv else 16

try:
    with Cluster("--encrypt-local", store="16G", start=False) as cluster:
        confine_gateway(cluster)
        cluster.up()
        names = [f"v{index}" for index in range(64)]
        for name in names:
            cluster.create(name, "4M")
            cluster.cli("volume", "attach", name, "--to", "gateway0", check=True)
            Client(cluster, name, 1024).fill().close()
        run(
            "tc",
            "qdisc",
            "add",
            "dev",
            "lo",
            "root",
            "tbf",
            "rate",
            "10gbit",
            "burst",
            "1m",
            "latency",
            "20ms",
            check=True,
        )
        note(
            run(
                WALBD,
                "bench",
                *[word for name in names for word in ("--uri", cluster.uri(name))],
                "--read-percent",
                100,
                "--block-size",
                "1M",
                "--depth",
                DEPTH,
                "--duration",
                15,
                "--warmup",
                0,
                "--no-verify",
                "--threads",
                2,
                "--poll-us",
                0,
                "--quiet",
                check=True,
            ).text
        )
        warnings = [
            line
            for node in cluster.nodes
            for line in open(cluster.path(node, "log"))
            if "MiB unread" in line
        ]
        expect(
            not warnings,
            (
                f"the stores logged {len(warnings)} closures (at most one in 10 s each):"
                f" {warnings[:1]}"
            ),
        )
except Exception as error:
    print("set-up failed:", repr(error), flush=True)
    os._exit(2)
finish(f"{len(warnings)} logged closures")
