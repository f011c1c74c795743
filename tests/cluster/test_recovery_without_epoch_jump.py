"""A gateway of this release during a forced recovery whose survivor runs release 0.1."""

import time

import nbd
import pytest

from harness.cluster import BLOCK_SIZE, MIB
from harness.upgrade import RELEASE_0_1, Upgrade
from harness.volume import connect

DISCONNECT_TIMEOUT_SECONDS = 40


class RequestTimeoutError(Exception):
    pass


@pytest.mark.skipif(not RELEASE_0_1.executable.exists(), reason="needs scripts/build-releases.sh")
@pytest.mark.parametrize("is_old_command, misses_layout_change", [
    (False, False), (True, False), (False, True),
    pytest.param(True, True, marks=pytest.mark.xfail(
        strict=False, raises=RequestTimeoutError,
        reason="journal/bugs/recovery_on_old_store_hangs_client.md"))])
def test_recovery_that_loses_a_write_ends_the_session(new_cluster, create_volume, is_old_command,
                                                      misses_layout_change):
    cluster = new_cluster
    upgrade = Upgrade(cluster)
    with upgrade.use_old_release():
        cluster.configure()
        cluster.start_all()
    upgrade.restart_new("gateway0")
    volume = create_volume(size=MIB)
    handle = nbd.NBD()
    handle.connect_uri(volume.get_uri())
    handle.pwrite(b"a" * BLOCK_SIZE, 0)
    volume.wait_until_healthy()
    cluster.stop("node0")
    handle.pwrite(b"b" * BLOCK_SIZE, 0)
    cluster.stop("node1", "node2")
    for node in ("node1", "node2"):
        cluster.get_store_path(node).unlink()
    upgrade.start_old("node0", "node1", "node2")
    run = upgrade.run_old if is_old_command else cluster.run
    if misses_layout_change:
        cluster.stop("controller0")  # Its maintenance writer would end the session.
        cluster.pause("gateway0")
    run("volume", "force-recover", volume.name, "--yes")
    if misses_layout_change:
        run("volume", "set", volume.name, "--iops", 5000)
        cluster.resume("gateway0")

    deadline = time.monotonic() + DISCONNECT_TIMEOUT_SECONDS
    with pytest.raises(nbd.Error):
        cookie = handle.aio_pread(nbd.Buffer(BLOCK_SIZE), 0)
        while not handle.aio_command_completed(cookie):
            if time.monotonic() >= deadline:
                raise RequestTimeoutError(f"the read has waited {DISCONNECT_TIMEOUT_SECONDS} s")
            handle.poll(200)
    del handle
    with connect(volume.get_uri()) as handle:
        assert handle.pread(BLOCK_SIZE, 0) == b"a" * BLOCK_SIZE
