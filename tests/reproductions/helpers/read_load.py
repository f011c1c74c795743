"""Saturates shard 0 of every store without a write, so that the nodes move a replica to another
shard.

Eight clients repeat BLOCK_STATUS on sparse volumes, as `qemu-img map` does. That costs a store far
more than it costs the gateway, so the shard saturates even on a loaded machine. Two clients read
the volumes "busiest" and "second". The replica with the most reads never moves, so every node
selects that of "second".
"""
import multiprocessing

from full_file_system import *
from load_tools import EXTENT_SIZE, allocate_extents, limit_node_cpu

NODE_SETTINGS = "max_shard_count = 1\nmin_shard_journal_size = '8M'"
SPARSE_VOLUMES = [f"sparse{index}" for index in range(8)]


def create_volumes_in_first_shard(cluster):
    """Every replica stays in shard 0 at the split, as after an upgrade from release 0.3."""
    volumes = SPARSE_VOLUMES + ["busiest", "second", "unused"]
    for volume in volumes:
        cluster.create(volume, "512M")
    for name in cluster.nodes:
        cluster.stop(name)
        cluster.edit(name, "max_shard_count = 1", "max_shard_count = 8")
        assert cluster.start(name)
    for volume in volumes:
        if volume in SPARSE_VOLUMES:
            allocate_extents(cluster, volume, 128 * EXTENT_SIZE)
        else:
            handle = cluster.connect(volume)
            write_range(handle, 16)
            handle.shutdown()
    assert cluster.healthy()


class Reader:
    """A process that reads ten times a second, and at queue depth `depth` after `start_load`."""

    def __init__(self, cluster, volume, depth):
        self.volume, self.depth, self.reply_count = volume, depth, multiprocessing.RawValue("q", 0)
        self.has_started = multiprocessing.Event()
        self.process = multiprocessing.Process(
            target=self.run_requests, args=(cluster,), daemon=True
        )
        self.process.start()
        cluster.children.append(self.process)
        assert wait_for(lambda: self.reply_count.value, 60, 0.02), f"{volume} was not attached"

    def run_requests(self, cluster):
        handle = nbd.NBD()
        handle.add_meta_context("base:allocation")
        handle.connect_uri(cluster.uri(self.volume))
        deadline = time.monotonic() + 330
        while not self.has_started.wait(0.1) and time.monotonic() < deadline:
            handle.pread(BLOCK, 0)
            self.reply_count.value += 1

        def submit():
            if self.volume in SPARSE_VOLUMES:
                return handle.aio_block_status(
                    128 * EXTENT_SIZE, 0, lambda *arguments: 0, flags=nbd.CMD_FLAG_REQ_ONE
                )
            return handle.aio_pread(nbd.Buffer(BLOCK), random.randrange(4096) * BLOCK)

        cookies = [submit() for _ in range(self.depth)]
        while time.monotonic() < deadline:
            while not handle.aio_command_completed(cookies[0]):
                handle.poll(-1)
            self.reply_count.value += 1
            cookies = cookies[1:] + [submit()]


def attach_readers(cluster):
    depths = {"busiest": 32, "second": 6} | {volume: 32 for volume in SPARSE_VOLUMES}
    return {volume: Reader(cluster, volume, depth) for volume, depth in depths.items()}


def start_load(cluster, readers):
    limit_node_cpu(cluster)
    for reader in readers.values():
        reader.has_started.set()


def list_stalled_volumes(readers, duration):
    """Returns the volumes of which no request completes within `duration` seconds."""
    counts = {volume: reader.reply_count.value for volume, reader in readers.items()}

    def list_unchanged():
        return [
            volume for volume, count in counts.items() if readers[volume].reply_count.value == count
        ]

    wait_for(lambda: not list_unchanged(), duration)
    return list_unchanged()


def count_moves(cluster):
    return sum(
        open(cluster.path(name, "log")).read().count("from a busy shard") for name in cluster.nodes
    )
