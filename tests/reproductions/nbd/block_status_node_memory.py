"""BLOCK_STATUS requests of a read-only client make each of three nodes hold about a gigabyte.

Steps:
1. Write 40,000 random blocks in the first 512 MiB of a volume.
2. On each of two NAME@ro connections, send 1,024 BLOCK_STATUS requests with REQ_ONE for 1 GiB,
   and read the replies (56 KiB of requests and 64 KiB of replies in all).

Expected: the nodes' memory stays near its idle size, as the connections' limit is 64 MiB each.
Actual: a node grows by about 0.5 MiB for each outstanding request.

--control sends the same requests 16 at a time.
"""
import random
import re
import sys
import threading
import time
from harness import BLOCK, GIB, Cluster, nbd, note, run_main
from raw_client import STATUS, connect_unix, encode_request

REQUEST_COUNT, TOLERATED_GROWTH_MIB = 1024, 400


def get_resident_mib(process_id):
    return int(re.search(r"VmRSS:\s+(\d+)", open(f"/proc/{process_id}/status").read())[1]) // 1024


def send_queries(client, depth):
    requests = b"".join(
        encode_request(STATUS, cookie, 0, GIB, nbd.CMD_FLAG_REQ_ONE) for cookie in range(depth)
    )
    for _ in range(REQUEST_COUNT // depth):
        client.exchange(requests, {}, depth, 60)


def main():
    with Cluster(store="20G") as cluster:
        cluster.create("v", "1G")
        handle, payload = cluster.connect("v"), nbd.Buffer.from_bytearray(bytearray(b"a" * BLOCK))
        for block in random.sample(range(131072), 40000):
            handle.aio_pwrite(payload, block * BLOCK, lambda error: 1)
            while handle.aio_in_flight() > 64:
                handle.poll(-1)
        handle.shutdown()
        time.sleep(1)

        def get_sizes():
            return [get_resident_mib(cluster.pid(node)) for node in cluster.nodes]

        initial_sizes = peak_sizes = get_sizes()
        depth = 16 if "--control" in sys.argv else REQUEST_COUNT
        threads = [
            threading.Thread(target=send_queries, args=(connect_unix(cluster, "v@ro"), depth))
            for _ in range(2)
        ]
        for thread in threads:
            thread.start()
        while any(thread.is_alive() for thread in threads):
            peak_sizes = list(map(max, peak_sizes, get_sizes()))
            time.sleep(0.02)
        note(f"resident MiB of the nodes: {initial_sizes} before, {peak_sizes} at the peak")
        return max(peak_sizes) - max(initial_sizes) > TOLERATED_GROWTH_MIB


run_main(main)
