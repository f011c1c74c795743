"""The first write of each TLS connection of a volume bypasses the gateway's `memory_limit`.

With --control, each connection first completes a 4 KiB write, which ends its probe.
"""
import threading
import time

from common import get_memory_mib
from harness import BLOCK, GIB, IS_CONTROL, MIB, Cluster, note
from raw_client import WRITE, RemoteHost, encode_request
from vm import run_main

CONNECTION_COUNT = 64
WRITE_SIZE = 32 * MIB
MEMORY_LIMIT = GIB  # The default.


def send_write(client, payload):
    try:
        client.stream.sendall(encode_request(WRITE, 1, 0, len(payload)))
        client.stream.sendall(payload)
    except OSError:
        pass


def main():
    with Cluster(start=False) as cluster:
        remote_host = RemoteHost(cluster)
        cluster.up()
        cluster.create("db0")
        clients = [remote_host.connect_raw("db0") for _ in range(CONNECTION_COUNT)]
        for client in clients if IS_CONTROL else []:
            send_write(client, bytes(BLOCK))
            client.receive_exactly(16)
        cluster.kill("node1", "node2")
        payload = b"x" * WRITE_SIZE
        for client in clients:
            threading.Thread(target=send_write, args=(client, payload), daemon=True).start()
        time.sleep(15)
        peak_bytes = get_memory_mib(cluster, "gateway0", "VmHWM") * MIB
        note(f"the gateway's peak resident memory is {peak_bytes // MIB} MiB")
        if peak_bytes > MEMORY_LIMIT:
            return (
                f"{CONNECTION_COUNT} TLS connections take the gateway to {peak_bytes // MIB} "
                f"MiB, with a memory_limit of {MEMORY_LIMIT // MIB} MiB"
            )


run_main(main)
