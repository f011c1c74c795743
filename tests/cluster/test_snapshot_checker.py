"""The checker of P9 accepts correct records, and rejects each kind of doctored one."""

import random

import pytest

from harness.recording import ABANDONED, FAILED, Event, History
from harness.snapshot_checker import (SECTORS_PER_BLOCK, Image, Snapshot, add_snapshot_reads,
                                      build_image, make_initial_writes)

START_NS, END_NS = 100, 200  # Of each snapshot's creation.


def make_write(value, block, start_ns, end_ns):
    return Event(start_ns, end_ns, value, block, 0, SECTORS_PER_BLOCK, True)


def make_read(value, block=0):
    return Event(1000, 1001, value, block, 0, SECTORS_PER_BLOCK, False)


def make_image(*block_values):
    return Image("Q", [value for value in block_values for _ in range(SECTORS_PER_BLOCK)])


@pytest.fixture
def make_history(executable, tmp_path_factory):
    def make(events):
        history = History(executable.with_name("nbd_history"),
                          tmp_path_factory.mktemp("volume") / "history")
        history.add_events(events)
        return history

    return make


@pytest.fixture
def check_group(make_history):
    def check(*volumes):
        """Each of `volumes` is a list of writes and the image of its snapshot."""
        group = [Snapshot("test", make_history(writes), START_NS, END_NS, image)
                 for writes, image in volumes]
        add_snapshot_reads([group])
        for snapshot in group:
            snapshot.history.check()

    return check


# Before the creation, three during it, of which the last two overlap, and after it.
WRITES = [make_write(1, 0, 10, 20), make_write(2, 1, 110, 120), make_write(3, 0, 130, 150),
          make_write(4, 2, 140, 160), make_write(5, 1, 210, 220)]


@pytest.mark.parametrize("block_values", [(1, 0, 0), (1, 2, 0), (3, 2, 0), (1, 2, 4), (3, 2, 4)])
def test_state_that_a_power_cut_can_leave_is_accepted(check_group, block_values):
    check_group((WRITES, make_image(*block_values)))


@pytest.mark.parametrize("image, message", [
    pytest.param(make_image(0, 0, 0), "stale read", id="lacks_earlier_write"),
    pytest.param(make_image(3, 5, 4), "after its creation returned", id="holds_later_write"),
    pytest.param(make_image(3, 0, 0), "stale read", id="skips_acknowledged_write"),
    pytest.param(make_image(1, 9, 0), "unwritten data", id="holds_foreign_write"),
    pytest.param(make_image(1, 2, 2), "unwritten data", id="holds_misplaced_write"),
    pytest.param(make_image(1)[:4] + make_image(3, 2, 0)[4:], "torn block", id="holds_torn_block"),
])
def test_doctored_snapshot_is_rejected(check_group, image, message):
    with pytest.raises(AssertionError, match=message):
        check_group((WRITES, image))


def test_snapshot_with_a_later_discard_is_rejected(check_group):
    with pytest.raises(AssertionError, match="stale read"):
        check_group(([make_write(1, 0, 10, 20), make_write(0, 0, 210, 220)], make_image(0)))


def test_group_of_two_instants_is_rejected(check_group):
    first = ([make_write(1, 0, 110, 120)], make_image(0))
    second = ([make_write(2, 0, 130, 140)], make_image(2))
    check_group(first)
    check_group(second)
    with pytest.raises(AssertionError, match="stale read"):
        check_group(first, second)


def test_snapshot_that_changes_is_rejected(make_history):
    snapshot = Snapshot("test", make_history([]), START_NS, END_NS)
    snapshot.record_image(build_image([make_read(1), make_read(7)._replace(outcome=ABANDONED)]))
    snapshot.record_image(make_image(1))
    for image in (make_image(2), make_image(1, 0)):
        with pytest.raises(AssertionError, match="has changed"):
            snapshot.record_image(image)
    with pytest.raises(AssertionError, match="during a scan"):
        build_image([make_read(1), make_read(2)])
    with pytest.raises(AssertionError, match="a read failed"):
        build_image([make_read(0)._replace(outcome=FAILED)])


@pytest.mark.parametrize("writes, value, message", [
    pytest.param([], 0, "stale read", id="lacks_inherited_block"),
    pytest.param([], 2, "unwritten data", id="shows_later_write_of_parent"),
    pytest.param([make_write(3, 0, 300, 310)], 1, "stale read", id="loses_own_write"),
    pytest.param([make_write(0, 0, 300, 310)], 1, "stale read", id="loses_own_discard"),
])
def test_doctored_clone_is_rejected(make_history, writes, value, message):
    with pytest.raises(AssertionError, match=message):
        make_history([*make_initial_writes(make_image(1)), *writes, make_read(value)]).check()


def test_clone_that_equals_its_snapshot_is_accepted_after_any_sub_block_writes(make_history):
    generator = random.Random(1)
    image = make_image(*[0] * 500)
    for value in range(1, 2000):
        first_sector = generator.randrange(len(image) - SECTORS_PER_BLOCK)
        sector_count = generator.randint(1, SECTORS_PER_BLOCK)
        image[first_sector:first_sector + sector_count] = Image(
            "Q", [generator.choice([0, value, value])] * sector_count)
    reads = [Event(1000, 1001, value, *divmod(sector, SECTORS_PER_BLOCK), 1, False)
             for sector, value in enumerate(image)]
    assert build_image(reads) == image
    make_history([*make_initial_writes(image), *reads]).check()
