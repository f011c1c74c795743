"""A gateway's reload closes the connection of a snapshot's reader if the volume has been renamed.

`--control` leaves the rename out.
"""
import signal

import nbd
from harness import BLOCK, IS_CONTROL, Cluster, run_main, wait_for, within


def main():
    with Cluster() as cluster:
        cluster.create("db", "1M")
        expected_data = b"x" * BLOCK
        writer = cluster.connect("db")
        writer.pwrite(expected_data, 0)
        writer.shutdown()
        cluster.cli("snapshot", "create", "db", "daily", check=True)
        uri = cluster.cli("volume", "uri", "db", "--snapshot", "daily", check=True).stdout.strip()
        reader = nbd.NBD()
        reader.connect_uri(uri)
        if not IS_CONTROL:
            cluster.cli("volume", "rename", "db", "db-old", check=True)
        assert reader.pread(BLOCK, 0) == expected_data
        cluster.signal(signal.SIGUSR2, "gateway0")
        assert wait_for(lambda: "resuming" in cluster.log("gateway0", 100), 60)
        data = within(60, lambda: reader.pread(BLOCK, 0))
        if data != expected_data:
            print(f"BUG: after the reload, a read of the snapshot returns {data}")
        return data != expected_data


run_main(main)
