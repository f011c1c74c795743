"""Finds the copies of a block in a store file."""
import errno
import mmap
import os

SECTOR_SIZE = 512
# In the journal, a stamp replaces the rest of each sector.
SECTOR_DATA_SIZE = 504


def find_block_copies(image_path: str, block: bytes) -> list[int]:
    """Returns the offset of each copy of `block`, in the journal or elsewhere."""
    pieces = {start: block[start : start + SECTOR_DATA_SIZE]
              for start in range(0, len(block), SECTOR_SIZE)}
    offsets: list[int] = []
    with open(image_path, "rb") as file:
        with mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ) as image:
            end = 0
            while True:
                try:
                    offset = os.lseek(file.fileno(), end, os.SEEK_DATA)
                except OSError as error:
                    if error.errno == errno.ENXIO:
                        return offsets
                    raise
                end = os.lseek(file.fileno(), offset, os.SEEK_HOLE)
                while (offset := image.find(pieces[0], offset, end)) >= 0:
                    if offset % SECTOR_SIZE == 0 and all(
                        image[offset + start : offset + start + SECTOR_DATA_SIZE] == piece
                        for start, piece in pieces.items()
                    ):
                        offsets.append(offset)
                        offset += len(block)
                    else:
                        offset += SECTOR_SIZE - offset % SECTOR_SIZE
