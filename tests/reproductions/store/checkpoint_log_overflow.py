"""A backlog of small discards overflows the checkpoint log, which stops the store.

Steps: overcommitted stores of 512 MiB with journals of 32 MiB. node2 is stopped. A client discards
20,000 separate ranges. Then, up to 8 times, unrelated data fills node0's file system while the
client sends 400,000 discards of 8 KiB across extent boundaries; the space is freed, and node0's
writes take 10 ms.

Expected: node0's journal drains when the space returns.
Actual: the store fails with "a checkpoint of N bytes does not fit its log", and the volume is
unavailable.
With --control the discards do not cross extent boundaries.
"""
import socket
from faulty_file_system import *

NBD_REQUEST_MAGIC, NBD_CMD_TRIM, DEPTH, EXTENT_BLOCKS, EXTENT_COUNT = 0x25609513, 4, 1000, 1016, 100


def send_discards(connection, first_blocks, block_count):
    for start in range(0, len(first_blocks), DEPTH):
        group = first_blocks[start : start + DEPTH]
        connection.sendall(
            b"".join(
                struct.pack(
                    ">IHHQQI",
                    NBD_REQUEST_MAGIC,
                    0,
                    NBD_CMD_TRIM,
                    index,
                    block * BLOCK,
                    block_count * BLOCK,
                )
                for index, block in enumerate(group)
            )
        )
        replies = connection.recv(16 * len(group), socket.MSG_WAITALL)
        assert len(replies) == 16 * len(group) and not any(replies[7::16]), "a discard failed"
    return True


def main():
    with Cluster(store="512M", node="overcommit_ratio = 200.0", start=False) as cluster:
        cluster.mount_tmpfs(cluster.path("node0", "backing"), "100M")
        mount_faulty_file_systems(cluster, ["node0"])
        cluster.up()
        cluster.create("volume", "64G")
        cluster.stop("node2")
        handle = nbd.NBD()
        handle.set_request_structured_replies(False)
        handle.connect_uri(cluster.uri("volume"))
        for extent in range(EXTENT_COUNT):
            handle.pwrite(b"a" * BLOCK, (extent * EXTENT_BLOCKS + 501) * BLOCK)
        connection = socket.socket(fileno=os.dup(handle.aio_get_fd()))
        connection.setblocking(True)
        send_discards(connection, range(200_000, 200_000 + 20_000 * 800, 800), 799)
        first_blocks = [
            (1 + index % (EXTENT_COUNT - 1)) * EXTENT_BLOCKS - (2 if IS_CONTROL else 1)
            for index in range(400_000)
        ]
        for attempt in range(1, 9):
            fill_file_system(cluster.path("node0", "backing"))
            within(20, lambda: send_discards(connection, first_blocks, 2))
            set_fault(cluster, "node0", "slow", True)
            os.remove(cluster.path("node0", "backing", "other-data"))
            time.sleep(8)
            set_fault(cluster, "node0", "slow", False)
            errors = [
                line.strip()
                for line in open(cluster.path("node0", "log"))
                if "does not fit" in line
            ]
            if errors or time.monotonic() - START > 150:
                break
        if not expect(not errors, f"node0's store survives {attempt} backlogs: {errors}"):
            cluster.show()


run_main(main)
