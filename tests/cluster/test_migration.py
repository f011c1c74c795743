"""QEMU migrates a guest that is writing between two gateways, and a guest sees its disk grow."""

import contextlib
import itertools
import random
import re

import pytest

from harness.cluster import MIB
from harness.guest import MEMORY_SIZE, Guest, build_initramfs, get_attach_arguments
from harness.processes import run_command
from harness.volume import connect

pytestmark = pytest.mark.cluster_options(gateways=2)

WORKER_COUNT = 4
# Under emulation, QEMU 7.2 corrupts the memory of a busy guest that it migrates, even one without a
# disk, if the memory's size is a round number (journal/handover.md).
MIGRATABLE_MEMORY_SIZE = f"{512 * 1024 + 8}K"

# Each worker moves its MiB to a scratch MiB and back, and erases the one that it left. A write that
# is lost or late, or a read whose memory is not migrated, damages the content for good.
LOAD_SCRIPT = f"""
move() {{
  dd if=/dev/vda of=/dev/vda bs=4k count=256 skip=$1 seek=$2 iflag=direct oflag=direct
  dd if=/dev/zero of=/dev/vda bs=4k count=256 seek=$1 oflag=direct
}}
for worker in $(seq 0 {WORKER_COUNT - 1}); do
  (
    until [ -e /tmp/stop ]; do
      move $((worker * 256)) $((worker * 256 + 4096))
      move $((worker * 256 + 4096)) $((worker * 256))
    done
    touch /tmp/done$worker
  ) >/dev/null 2>&1 &
done
"""


class MigratingGuest:
    """A guest under load, in one QEMU process after another."""

    def __init__(self, cluster, volume, directory, front_end, stack):
        self._cluster, self._volume, self._front_end = cluster, volume, front_end
        self._directory, self._stack = directory, stack
        self._initramfs = build_initramfs(directory)
        self._socket_indexes = itertools.count()
        self._content = random.randbytes(WORKER_COUNT * MIB)
        with connect(volume.get_uri()) as handle:
            handle.pwrite(self._content, 0)
        self.current = self._start_qemu("gateway0")
        self.current.wait_for_boot()
        self.current.run(LOAD_SCRIPT)
        self.wait_for_writes()

    def _start_qemu(self, gateway, *arguments):
        disk = get_attach_arguments(self._cluster, self._volume.name, self._front_end, gateway)
        disk = [re.sub(rf"(^|size=){MEMORY_SIZE}", rf"\g<1>{MIGRATABLE_MEMORY_SIZE}", argument)
                for argument in disk]
        guest = Guest(self._directory, self._initramfs, [*disk, *arguments])
        return self._stack.enter_context(contextlib.closing(guest))

    def start_destination(self, gateway):
        self._uri = f"unix:{self._directory}/migration{next(self._socket_indexes)}"
        self.destination = self._start_qemu(gateway, "-incoming", self._uri)

    def migrate_until(self, status):
        self.current.execute("migrate-set-parameters", **{"max-bandwidth": 1 << 40})
        self.current.execute("migrate", uri=self._uri)
        return self.wait_for_status(status)

    def wait_for_status(self, status):
        def get_state():
            state = self.current.execute("query-migrate")
            assert status == "failed" or state["status"] != "failed", state
            return state if state["status"] == status else None

        return self._cluster.wait_until(get_state, f"the migration is {status}", 0.02)

    def migrate(self):
        """Returns the QEMU process of the source, which is still running."""
        print(self._front_end, "downtime:", self.migrate_until("completed")["downtime"], "ms")
        source, self.current = self.current, self.destination
        self.wait_for_writes()
        return source

    def wait_for_writes(self):
        def count_writes():
            return int(self.current.run("cat /sys/block/vda/stat").split()[4])

        expected_count = count_writes() + 500
        self._cluster.wait_until(lambda: count_writes() > expected_count, "the guest writes")

    def check_content(self):
        self.current.run(f"touch /tmp/stop; until [ $(ls /tmp | grep -c done) = {WORKER_COUNT} ];"
                         "do sleep 0.1; done")
        self.current.assert_no_io_errors()
        self.current.close()
        with connect(self._volume.get_uri()) as handle:
            assert handle.pread(len(self._content), 0) == self._content
            assert handle.pread(len(self._content), 16 * MIB) == bytes(len(self._content))
        self._volume.verify()


@pytest.fixture
def start_guest(cluster, volume, directory):
    with contextlib.ExitStack() as stack:
        yield lambda front_end: MigratingGuest(cluster, volume, directory, front_end, stack)


def list_holder_gateways(volume):
    return [holder["gateway"] for holder in volume.get_info()["holders"]]


def restart_gateways(cluster):
    cluster.kill("gateway0", "gateway1")
    cluster.start("gateway0", "gateway1")


@pytest.mark.parametrize("front_end", ["nbd", "vhost-user"])
def test_guest_migrates_and_returns_while_gateways_restart(cluster, volume, start_guest,
                                                           front_end, qemu_version):
    guest = start_guest(front_end)
    # QEMU 7.2 never again notices a disconnect after one that found its vhost-user device stopped.
    for gateway, restarts_before, restarts_after in [("gateway1", True, front_end == "nbd"),
                                                     ("gateway0", False, True)]:
        guest.start_destination(gateway)
        if restarts_before:
            restart_gateways(cluster)
            guest.wait_for_writes()
        source = guest.migrate()
        if restarts_after:  # The source's QEMU also reconnects, and must not get the volume.
            restart_gateways(cluster)
            guest.wait_for_writes()
        assert list_holder_gateways(volume) == [gateway]
        source.close()
    guest.check_content()


@pytest.mark.parametrize("front_end", ["nbd", "vhost-user"])
def test_source_continues_when_the_destination_dies_at_the_switchover(volume, start_guest,
                                                                      front_end):
    guest = start_guest(front_end)
    guest.start_destination("gateway1")
    guest.current.execute("migrate-set-capabilities",
                          capabilities=[{"capability": "pause-before-switchover", "state": True}])
    guest.migrate_until("pre-switchover")
    guest.destination.close()
    guest.current.execute("migrate-continue", state="pre-switchover")
    guest.wait_for_status("failed")
    guest.wait_for_writes()
    assert list_holder_gateways(volume) == ["gateway0"]
    guest.check_content()


def test_paused_vhost_user_guest_migrates_and_sees_growth(cluster, volume, start_guest):
    guest = start_guest("vhost-user")
    source = guest.current
    source.execute("stop")
    other_uri = cluster.run("volume", "uri", volume.name, "--gateway", "gateway1").stdout.strip()
    assert "attached by gateway0" in run_command("qemu-img", "info", other_uri, check=False).stderr
    guest.start_destination("gateway1")
    guest.migrate_until("completed")
    guest.current = guest.destination
    cluster.wait_until(lambda: guest.current.execute("query-status")["status"] == "paused",
                       "the destination has loaded the guest")
    source.close()
    guest.current.execute("cont")
    guest.wait_for_writes()
    assert list_holder_gateways(volume) == ["gateway1"]

    cluster.run("volume", "resize", volume.name, "--size", 2 * volume.size)
    cluster.wait_until(
        lambda: int(guest.current.run("cat /sys/block/vda/size")) * 512 == 2 * volume.size,
        "the guest sees the new size")
    guest.check_content()
