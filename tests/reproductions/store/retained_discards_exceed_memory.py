"""While one replica is down, small discards take a node far beyond its memory budget.

Steps: three nodes; node0 has the default journal of 2 GiB, and the others 32 MiB to save memory.
node2 is stopped. A client sends 4 KiB discards to one empty volume at depth 512, 22 million at
most.

Expected: node0's anonymous memory stays within its budget of 2.25 GiB.
Actual: it grows by about 130 bytes a discard. The script stops at 2.6 GiB.
With --control node2 keeps running.
"""
import socket
from full_file_system import *

BUDGET_MIB, STOP_MIB = 2304, 2660
NBD_REQUEST_MAGIC, NBD_CMD_TRIM, DEPTH = 0x25609513, 4, 512


def get_anonymous_mib(process_id):
    return int(re.search(r"RssAnon:\s+(\d+)", open(f"/proc/{process_id}/status").read())[1]) // 1024


def main():
    with Cluster(store="16G", start=False) as cluster:
        cluster.edit("node0", r"journal_size = \d+", 'journal_size = "2G"')
        cluster.up()
        cluster.create("volume", "8G")
        if not IS_CONTROL:
            cluster.stop("node2")
        handle = nbd.NBD()
        handle.set_request_structured_replies(False)
        handle.connect_uri(cluster.uri("volume"))
        connection = socket.socket(fileno=os.dup(handle.aio_get_fd()))
        connection.setblocking(True)
        requests = b"".join(
            struct.pack(">IHHQQI", NBD_REQUEST_MAGIC, 0, NBD_CMD_TRIM, index, index * BLOCK, BLOCK)
            for index in range(DEPTH)
        )
        peak_mib = discard_count = 0
        while peak_mib < STOP_MIB and discard_count < 22_000_000 and time.monotonic() - START < 300:
            for _ in range(100):
                connection.sendall(requests)
                replies = connection.recv(16 * DEPTH, socket.MSG_WAITALL)
                assert len(replies) == 16 * DEPTH and not any(replies[7::16]), "a discard failed"
                discard_count += DEPTH
            peak_mib = max(peak_mib, get_anonymous_mib(cluster.pid("node0")))
        note("discards:", discard_count)
        time.sleep(5)
        note("MiB 5 s after the load:", get_anonymous_mib(cluster.pid("node0")))
        expect(peak_mib <= BUDGET_MIB, f"node0's peak of {peak_mib} MiB is within {BUDGET_MIB} MiB")


run_main(main)
