"""After `volume resize` has returned, a gateway still uses the old size in two cases.

1. An open connection at a handover's destination writes into the added range.
   Expected: success. Actual: ENOSPC, for up to 1 s.
2. etcd is paused, and a new connection to an attached volume sends NBD_OPT_INFO.
   Expected: the new size, which NBD_OPT_GO reports. Actual: the old size.

--control opens no handover and does not pause etcd.
"""
import signal
import sys
import time
from harness import BLOCK, MIB, Cluster, nbd, note, run_main
from raw_client import connect_unix

OPTION_INFO = 6


def main():
    is_control = "--control" in sys.argv
    with Cluster("--gateways", 2) as cluster:
        cluster.create("first")
        if not is_control:
            cluster.cli("volume", "handover", "start", "first", "--to", "gateway1", check=True)
        destination = cluster.connect("first", "gateway1")
        destination.set_strict_mode(0)
        errors = []
        for size in (128 * MIB, 192 * MIB, 256 * MIB):
            cluster.cli("volume", "resize", "first", "--size", size, check=True)
            try:
                destination.pwrite(b"a" * BLOCK, size - BLOCK)
            except nbd.Error as error:
                errors.append(error.errno)
        note("errors of 3 writes into an added range:", errors)

        cluster.create("second")
        owner = cluster.connect("second")
        cluster.cli("volume", "resize", "second", "--size", 128 * MIB, check=True)
        owner.pwrite(b"a" * BLOCK, 0)
        time.sleep(2)
        if not is_control:
            cluster.signal(signal.SIGSTOP, "etcd0")
            time.sleep(0.5)
        info_size = connect_unix(cluster, "second", final_option=OPTION_INFO).size
        note(
            f"INFO reports {info_size // MIB} MiB and GO"
            f" {connect_unix(cluster, 'second').size // MIB} MiB"
        )
        return errors or info_size != 128 * MIB


run_main(main)
