"""A volume stays attached long after its last connection has closed.

Steps:
1. Create a volume with --iops 10. A client of gateway0 sends 1,000 reads and closes its connection.
2. A second client connects to gateway0, and closes its connection too.
3. After 15 s, a client connects to gateway1.

Expected: the volume was released 10 s after the last close, and gateway1 attaches it.
Actual: "volume v is attached by gateway0", until the reads have drained after 100 s.

--control leaves out step 2.
"""
import sys
import time
from harness import BLOCK, Cluster, note, run_main
from raw_client import READ, Refused, connect_unix, encode_request


def main():
    with Cluster("--gateways", 2) as cluster:
        cluster.create("v", "64M", "--iops", 10)
        first_client = connect_unix(cluster, "v")
        first_client.stream.sendall(
            b"".join(encode_request(READ, cookie, 0, BLOCK) for cookie in range(1000))
        )
        time.sleep(0.5)
        first_client.close()
        if "--control" not in sys.argv:
            second_client = connect_unix(cluster, "v")
            time.sleep(0.5)
            second_client.close()
        time.sleep(15)
        try:
            connect_unix(cluster, "v", "gateway1")
        except Refused as error:
            note("15 s after the last close:", error)
            return True
        return False


run_main(main)
