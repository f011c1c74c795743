"""Reads the regions and checkpoint logs of a store file (docs/disk-format.md). It never writes."""
import os
import re
import struct

BLOCK, KIB, MIB = 4096, 1 << 10, 1 << 20
# Of Checkpoint::deleted_replica_ids, in a record of a store with several shards.
DELETION_COUNT_OFFSET = 83


class StoreLayout:
    def __init__(self, path):
        self.file = open(path, "rb", buffering=0)
        block = self.read(0, BLOCK)
        body = block[24 : 24 + struct.unpack_from("<Q", block, 16)[0]]
        self.salt, self.journal_size, log_size, self.extent_count = struct.unpack_from(
            "<QQQI", body, 17
        )
        extensions, offset = {}, 45
        while offset < len(body):
            _, tag, size = struct.unpack_from("<IBI", body, offset)
            extensions[tag] = int.from_bytes(body[offset + 9 : offset + 9 + size], "little")
            offset += 9 + size
        self.shard_count, slice_size = extensions.get(55, 0) + 1, extensions.get(56, 0)
        group_count = (self.extent_count + 31) // 32
        self.mirror_offset, self.mirror_size = MIB + self.journal_size, log_size
        # The offset of the root, and the offset and size of the ring, of each shard in mirror 0.
        self.logs = [(256 * KIB, self.mirror_offset, log_size)] if self.shard_count == 1 else []
        offset = self.mirror_offset
        for index in range(self.shard_count if self.shard_count > 1 else 0):
            size = slice_size if index else log_size - (self.shard_count - 1) * slice_size
            delta_size = (group_count + 1) // 2 * BLOCK if index else 0
            ring_size = (size - BLOCK - delta_size) // (256 * KIB) * (256 * KIB)
            self.logs.append((offset, offset + size - ring_size, ring_size))
            offset += size

    def read(self, offset, size):
        return os.pread(self.file.fileno(), size, offset)

    def get_root_position(self, shard_index):
        return struct.unpack_from("<Q", self.read(self.logs[shard_index][0], BLOCK), 32)[0]

    def read_checkpoint(self, shard_index, position):
        """Returns the checkpoint at `position` with its padding, or None."""
        _, ring_offset, ring_size = self.logs[shard_index]
        record = self.read(ring_offset + position % ring_size, BLOCK)
        body_size, salt, actual_position = struct.unpack_from("<QQQ", record, 16)
        if (salt, actual_position) != (self.salt, position):
            return None
        while len(record) < 24 + body_size:
            record += self.read(ring_offset + (position + len(record)) % ring_size, BLOCK)
        return record


class MoveWatcher:
    """Follows the checkpoint logs. A move's first step has an even id, its third that id + 1."""

    def __init__(self, path):
        self.layout, self.move_ids, self.deletion_count = StoreLayout(path), set(), 0
        self.positions = [
            self.layout.get_root_position(index) for index in range(self.layout.shard_count)
        ]
        self.read_new_move_ids()

    def read_new_move_ids(self):
        move_ids = set()
        for index in range(self.layout.shard_count):
            if self.layout.get_root_position(index) > self.positions[index] + MIB // 2:
                self.positions[index] = self.layout.get_root_position(index)
            while record := self.layout.read_checkpoint(index, self.positions[index]):
                self.positions[index] += len(record)
                self.deletion_count += struct.unpack_from("<I", record, DELETION_COUNT_OFFSET)[0]
                move_ids |= {
                    int.from_bytes(value, "little")
                    for value in re.findall(rb"\0\0\0\x37\x08\0\0\0(.{8})", record, re.S)
                }
        move_ids -= self.move_ids
        self.move_ids |= move_ids
        return move_ids

    def has_duplicate_replica(self):
        """Returns whether a move is between its steps 3 and 4, if no volume has been deleted."""
        self.read_new_move_ids()
        return sum(move_id % 2 for move_id in self.move_ids) > self.deletion_count
