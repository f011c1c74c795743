"""The gateway drops a remote NBD client that reads no reply for 60 s, although its host answers.

With --control, the same client uses loopback TCP.
"""
import time

from harness import IS_CONTROL, MIB, Cluster, note
from raw_client import READ, RemoteHost, encode_request
from vm import run_main

PAUSE_SECONDS = 70
READ_COUNT = 16


def main():
    with Cluster(start=False) as cluster:
        remote_host = RemoteHost(cluster)
        cluster.up()
        cluster.create("db0")
        client = remote_host.connect_raw("db0", transport="tcp" if IS_CONTROL else "tls")
        client.stream.sendall(
            b"".join(encode_request(READ, index, index * MIB, MIB) for index in range(READ_COUNT))
        )
        time.sleep(PAUSE_SECONDS)
        note(cluster.log("gateway0", 2))
        replies = {}
        try:
            client.exchange(b"", replies, READ_COUNT, timeout=10)
        except OSError as error:
            return (
                f"after a pause of {PAUSE_SECONDS} s, {len(replies)} of {READ_COUNT} reads "
                f"complete: {error!r}"
            )


run_main(main)
