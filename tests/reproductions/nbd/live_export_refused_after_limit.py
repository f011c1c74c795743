"""After the connection limit has refused one client, NAME@live stays refused.

Steps: a VM (an NBD client with the volume's id) connects. Open NAME@live until the limit of 256
connections refuses one. Close them all, and open NAME@live again.

Expected: it opens. Actual: "volume v is attached by ...; stop that VM", although the VM is
connected.

--control stops one connection before the refusal.
"""
import json
import sys
import time
from harness import Cluster, note, run_main
from raw_client import Refused, connect_unix


def main():
    with Cluster() as cluster:
        cluster.create("v")
        vm_connection = cluster.connect(
            "v@" + json.loads(cluster.cli("volume", "info", "v", "--json").stdout)["id"]
        )
        readers = [connect_unix(cluster, "v@live") for _ in range(255)]
        try:
            if "--control" not in sys.argv:
                readers.append(connect_unix(cluster, "v@live"))
        except Refused as error:
            note("connection 257:", error)
        for reader in readers:
            reader.close()
        time.sleep(2)
        vm_connection.pwrite(b"a", 0)
        try:
            connect_unix(cluster, "v@live")
        except Refused as error:
            note("with one connection open:", error)
            return True
        return False


run_main(main)
