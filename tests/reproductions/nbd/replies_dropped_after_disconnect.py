"""Replies to requests before NBD_CMD_DISC are dropped if the client does not read for 1 s.

Steps: on the volume's only connection, libnbd starts a read of 16 MiB, calls aio_disconnect (which
sends DISC and shuts down the sending side), sleeps 2.5 s, and then polls.

Expected: "The connection closes after the replies to all earlier requests."
Actual: the gateway closes in the middle of the reply, and the read fails.

--control polls at once.
"""
import sys
import time
from harness import MIB, Cluster, nbd, note, run_main


def main():
    with Cluster() as cluster:
        cluster.create("v")
        handle, error_numbers = cluster.connect("v"), []
        handle.aio_pread(
            nbd.Buffer(16 * MIB), 0, lambda error: error_numbers.append(error.value) or 1
        )
        handle.aio_disconnect()
        time.sleep(0 if "--control" in sys.argv else 2.5)
        try:
            while not error_numbers:
                handle.poll(-1)
        except nbd.Error as error:
            note(error)
        note("error number of the read:", error_numbers)
        return error_numbers != [0]


run_main(main)
