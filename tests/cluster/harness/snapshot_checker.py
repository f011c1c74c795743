"""Reduces promise P9 to events that `nbd_history check` can test.

A snapshot becomes a read of its whole volume, and the start of a clone, a rollback or an import
becomes writes that precede the volume's history.
"""

import itertools
from array import array
from dataclasses import dataclass, field
from typing import Iterable, Iterator

from .recording import ABANDONED, ACKNOWLEDGED, Event, History

SECTOR_SIZE = 512
SECTORS_PER_BLOCK = 8

# For each sector of a volume, the id of the write that produced it, or 0 for zeros.
Image = array


@dataclass(eq=False)
class Snapshot:
    """`start_ns` and `end_ns` enclose its creation. `image` is empty until it has been read."""

    name: str
    history: History
    start_ns: int
    end_ns: int
    image: Image = field(default_factory=lambda: Image("Q"))

    def record_image(self, image: Image) -> None:
        if not self.image:
            self.image = image
        assert_equal_images(image, self.image, f"P9: the snapshot {self.name} has changed")


def assert_equal_images(actual: Image, expected: Image, message: str) -> None:
    if actual == expected:
        return
    differences = [(index, *values) for index, values
                   in enumerate(itertools.zip_longest(actual, expected)) if values[0] != values[1]]
    raise AssertionError(f"{message}: {len(differences)} sectors differ, "
                         f"as (sector, actual, expected): {differences[:40:SECTORS_PER_BLOCK]}")


def build_image(reads: Iterable[Event]) -> Image:
    """`reads` are a scan of constant content. A scan that reconnects reads sectors again."""
    values: dict[int, int] = {}
    for read in reads:
        if read.outcome == ABANDONED:
            continue
        assert read.outcome == ACKNOWLEDGED, f"P5: a read failed: {read}"
        first_sector = read.block * SECTORS_PER_BLOCK + read.first_sector
        for sector in range(first_sector, first_sector + read.sector_count):
            assert values.setdefault(sector, read.value) == read.value, (
                f"P9: sector {sector} changed from {values[sector]} during a scan: {read}")
    return array("Q", (values[sector] for sector in range(len(values))))


def split_into_runs(image: Image) -> Iterator[list[Event]]:
    """Yields the runs of equal sectors of each block, as reads at time 0."""
    for block in range(len(image) // SECTORS_PER_BLOCK):
        runs, first_sector = [], 0
        for value, sectors in itertools.groupby(
                image[block * SECTORS_PER_BLOCK:(block + 1) * SECTORS_PER_BLOCK]):
            runs.append(Event(0, 0, value, block, first_sector, len(list(sectors)), False))
            first_sector += runs[-1].sector_count
        yield runs


def make_initial_writes(image: Image) -> Iterator[Event]:
    """Yields sequential writes that produce `image`, with one for each nonzero id and block."""
    for runs in split_into_runs(image):
        end_sectors = {run.value: run.first_sector + run.sector_count for run in runs}
        # A write that is visible on both sides of another one begins at a lower sector.
        for index, run in enumerate(runs):
            if run.value == 0:
                sector_count = run.sector_count
            elif run.value in end_sectors:
                sector_count = end_sectors.pop(run.value) - run.first_sector
            else:
                continue
            yield run._replace(start_ns=index, end_ns=index, sector_count=sector_count,
                               is_write=True)


def add_snapshot_reads(groups: list[list[Snapshot]]) -> None:
    """Adds each snapshot to its history. The snapshots of a group come from one command.

    A power cut that leaves a write comes after that write's submission. So the reads of a group
    start when its newest write did, and must return every write that was acknowledged by then.
    """
    snapshots = [snapshot for group in groups for snapshot in group]
    assert all(snapshot.image for snapshot in snapshots), "a snapshot has not been read"
    values = {value for snapshot in snapshots for value in snapshot.image} - {0}
    start_times = {history: {event.value: event.start_ns for event in history.read_events()
                             if event.is_write and event.value in values}
                   for history in {snapshot.history for snapshot in snapshots}}
    for group in groups:
        cut_ns = max(start_times[snapshot.history].get(value, 0)
                     for snapshot in group for value in set(snapshot.image))
        for snapshot in group:
            assert cut_ns <= snapshot.end_ns, (
                f"P9: the snapshot {snapshot.name} holds a write that was submitted "
                f"{cut_ns - snapshot.end_ns} ns after its creation returned")
            start_ns = max(cut_ns, snapshot.start_ns)
            snapshot.history.add_events(run._replace(start_ns=start_ns, end_ns=snapshot.end_ns)
                                        for runs in split_into_runs(snapshot.image) for run in runs)
