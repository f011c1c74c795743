"""One NBD connection that does not read its replies makes the gateway hold gigabytes.

Steps:
1. Write two blocks.
2. On one connection, send READ requests of 2 bytes at offset 4095, and read no reply. Stop when
   the gateway has not read for 3 s, or its resident memory has grown by 1.5 GiB.

Expected: the gateway stops reading at "about 64 MiB" for the connection.
Actual: each unsent reply counts as 30 bytes and holds 8 KiB, so the growth reaches 1.5 GiB after
about 220,000 of the 2.2 million requests that the limit admits.

--control reads 4,096 aligned bytes instead. --size N reads N bytes at offset 0.
"""
import argparse
import re
from harness import BLOCK, MIB, Cluster, note, run_main
from raw_client import READ, connect_unix, encode_request

MAX_GROWTH_MIB, TOLERATED_GROWTH_MIB, BATCH_SIZE = 1536, 256, 1000


def get_resident_mib(process_id):
    return int(re.search(r"VmRSS:\s+(\d+)", open(f"/proc/{process_id}/status").read())[1]) // 1024


def main():
    parser = argparse.ArgumentParser()
    parser.add_argument("--control", action="store_true")
    parser.add_argument("--size", type=int)
    options = parser.parse_args()
    offset, size = (
        (0, BLOCK) if options.control else (0, options.size) if options.size else (BLOCK - 1, 2)
    )
    with Cluster() as cluster:
        cluster.create("v")
        cluster.connect("v").pwrite(b"a" * 2 * BLOCK, 0)
        client = connect_unix(cluster, "v", timeout=3)
        initial_mib, request_count = get_resident_mib(cluster.pid("gateway0")), 0

        def get_growth_mib():
            return get_resident_mib(cluster.pid("gateway0")) - initial_mib

        try:
            while get_growth_mib() < MAX_GROWTH_MIB and request_count < 3_000_000:
                client.stream.sendall(
                    b"".join(
                        encode_request(READ, request_count + index, offset, size)
                        for index in range(BATCH_SIZE)
                    )
                )
                request_count += BATCH_SIZE
        except TimeoutError:
            note("the gateway has stopped reading")
        note(
            f"{request_count} reads of {size} bytes ({request_count * (size + 28) // MIB} MiB of"
            f" replies): the gateway's resident memory has grown by {get_growth_mib()} MiB"
        )
        return get_growth_mib() > TOLERATED_GROWTH_MIB


run_main(main)
