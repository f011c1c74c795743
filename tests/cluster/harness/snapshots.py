"""A volume whose expected content and changed blocks are kept for each snapshot."""

import json
import random

import nbd

from .cluster import BLOCK_SIZE, MIB, Cluster, Json

VOLUME_SIZE = 32 * MIB


def list_snapshots(cluster: Cluster, volume_name: str = "disk") -> list[Json]:
    return json.loads(cluster.run("snapshot", "list", volume_name, "--json").stdout)


def get_uri(cluster: Cluster, volume_name: str, *options: str) -> str:
    return cluster.run("volume", "uri", volume_name, *options).stdout.strip()


class ModelVolume:
    """Creates the volume `disk`. Its methods take an NBD handle of that volume."""

    def __init__(self, cluster: Cluster) -> None:
        cluster.run("volume", "create", "disk", "--size", VOLUME_SIZE)
        self.content = bytearray(VOLUME_SIZE)
        # These three are by snapshot name. The changes are those since the previous snapshot.
        self.snapshots: dict[str, bytes] = {}
        self.allocated_blocks: dict[str, set[int]] = {}
        self.changed_blocks: dict[str, set[int]] = {}
        self._cluster = cluster
        self._generator = random.Random(1)
        self._allocated: set[int] = set()
        self._changed: set[int] = set()

    def write(self, handle: nbd.NBD, first_block: int, block_count: int) -> None:
        offset = first_block * BLOCK_SIZE
        data = self._generator.randbytes(block_count * BLOCK_SIZE)
        self.content[offset:offset + len(data)] = data
        handle.pwrite(data, offset)
        self._allocated.update(range(first_block, first_block + block_count))
        self._changed.update(range(first_block, first_block + block_count))

    def discard(self, handle: nbd.NBD, first_block: int, block_count: int) -> None:
        offset, size = first_block * BLOCK_SIZE, block_count * BLOCK_SIZE
        self.content[offset:offset + size] = bytes(size)
        handle.trim(size, offset)
        discarded = self._allocated.intersection(range(first_block, first_block + block_count))
        self._allocated -= discarded
        self._changed |= discarded

    def change_randomly(self, handle: nbd.NBD) -> None:
        """Writes single blocks and a run of them, and discards more than two extents."""
        block_count = VOLUME_SIZE // BLOCK_SIZE
        self.write(handle, self._generator.randrange(block_count - 3000), 3000)
        self.discard(handle, self._generator.randrange(block_count - 2300), 2300)
        for _ in range(200):
            self.write(handle, self._generator.randrange(block_count), 1)

    def create_snapshot(self, name: str) -> None:
        self._cluster.run("snapshot", "create", "disk", name)
        self.snapshots[name] = bytes(self.content)
        self.allocated_blocks[name] = set(self._allocated)
        self.changed_blocks[name], self._changed = self._changed, set()
