"""A handover's destination cannot read while the source reaches exactly one node.

Steps:
1. A client of gateway0 writes block 0 and stays connected. Start a handover to gateway1.
2. gateway0 loses its network path to two nodes. gateway1 reaches all three, and all are healthy.
3. After 8 s, a client of gateway1 reads block 0.

Expected: the read completes, because the destination has a quorum.
Actual: it has no reply after 40 s, and completes when the third path fails too.

--control cuts gateway0 off from all three nodes.
"""
import sys
import time
from concurrent.futures import ThreadPoolExecutor, wait
from harness import BLOCK, Cluster, note, run, run_main, wait_for

SOURCE_GROUP_ID = 54321


def disconnect_source(cluster, nodes):
    rules = "\n".join(
        f"meta skgid {SOURCE_GROUP_ID} tcp dport {cluster.port(node)} drop" for node in nodes
    )
    run(
        "nft",
        "-f",
        "-",
        check=True,
        input=(
            "flush ruleset\ntable inet t { chain c { type filter hook output priority"
            f" 0;\n{rules}\n}}\n}}\n"
        ),
    )


def main():
    with ThreadPoolExecutor() as executor, Cluster("--gateways", 2) as cluster:
        cluster.create("v")
        cluster.stop("gateway0")
        cluster.serve("gateway", "gateway0", group=SOURCE_GROUP_ID)
        assert wait_for(lambda: run("nbdinfo", "--size", cluster.uri("v")).returncode == 0, 20)
        source = cluster.connect("v")
        source.pwrite(b"a" * BLOCK, 0)
        cluster.cli("volume", "handover", "start", "v", "--to", "gateway1", check=True)
        destination = cluster.connect("v", "gateway1")
        assert destination.pread(BLOCK, 0) == b"a" * BLOCK
        disconnect_source(cluster, cluster.nodes if "--control" in sys.argv else cluster.nodes[:2])
        time.sleep(8)
        read = executor.submit(destination.pread, BLOCK, 0)
        has_hung = bool(wait([read], 40).not_done)
        note("the read has no reply after 40 s:", has_hung)
        disconnect_source(cluster, cluster.nodes)
        assert read.result(30) == b"a" * BLOCK
        note("the read has completed with gateway0 cut off from all nodes")
        return has_hung


run_main(main)
