"""Rate limits, read-only exports, growth and handovers, through the command line and NBD."""

import time

import nbd
import pytest

from harness.cluster import BLOCK_SIZE, MIB
from harness.processes import run_command
from harness.volume import connect

pytestmark = [pytest.mark.cluster_options(gateways=2), pytest.mark.sanitize]


def get_refusal(uri):
    result = run_command("qemu-io", "-f", "raw", uri, "-c", "read 0 512", check=False)
    assert result.returncode != 0
    return result.stderr


def test_limit_reaches_an_attached_volume(cluster, volume):
    with connect(volume.get_uri()) as handle:
        cluster.run("volume", "set", volume.name, "--bandwidth", "64K")
        start_time = time.monotonic()
        handle.pwrite(bytes(128 * 1024), 0)
        handle.pread(32 * MIB, 0)  # The next request would wait for 512 s.
        assert time.monotonic() - start_time > 1.8
        cookie = handle.aio_pread(nbd.Buffer(BLOCK_SIZE), 0)
        assert handle.poll(500) == 0 or not handle.aio_command_completed(cookie)
        cluster.run("volume", "set", volume.name, "--bandwidth", 0)
        assert handle.pread(1, 0) == b"\0"


def test_change_of_settings_starts_no_epoch(cluster, volume):
    def wait_for_commit_seq(minimum):
        """Returns the commit seq of all replicas. The start of an epoch takes one seq."""
        def get_common_seq():
            seqs = {replica["commit_seq"] for replica in volume.get_info()["replicas"]}
            return len(seqs) == 1 and min(seqs) >= minimum and min(seqs)

        return cluster.wait_until(get_common_seq, f"the replicas have committed seq {minimum}")

    with connect(volume.get_uri()) as handle:
        handle.pwrite(b"a" * BLOCK_SIZE, 0)
        first_seq = wait_for_commit_seq(3)  # The epochs of the attach and of the first write.
        for index in range(5):
            cluster.run("volume", "set", volume.name, "--iops", 1000 + index)
            handle.pwrite(b"b" * BLOCK_SIZE, 0)
        assert wait_for_commit_seq(first_seq + 5) == first_seq + 5
    cluster.wait_until(lambda: "volume0: detached" in cluster.read_log("gateway0"), "it detaches")
    detached_seq = wait_for_commit_seq(first_seq + 5)
    cluster.run("volume", "set", volume.name, "--iops", 0)
    time.sleep(3)  # A maintenance writer would attach after the controller's next survey.
    assert wait_for_commit_seq(detached_seq) == detached_seq


def test_invalid_settings_change_nothing(cluster, volume):
    before = volume.get_info()
    for arguments in [(), ("--iops", "-1"), ("--iops", "many"), ("--iops-burst", 5),
                      ("--bandwidth", 100), ("--read-only", "--writable")]:
        assert cluster.run("volume", "set", volume.name, *arguments, check=False).returncode != 0
    result = cluster.run("volume", "handover", "start", volume.name, "--to", "nobody", check=False)
    assert "gateway nobody does not exist" in result.stderr
    assert volume.get_info()["generation"] == before["generation"]


def test_read_only_volume_and_export(cluster, volume):
    def assert_read_only(uri):
        with connect(uri) as handle:
            assert handle.is_read_only()
            with pytest.raises(nbd.Error, match="EPERM"):
                handle.pwrite(b"next", 0)
            assert handle.pread(4, 0) == b"data"

    with connect(volume.get_uri()) as handle:
        handle.pwrite(b"data", 0)
        assert_read_only(cluster.run("volume", "uri", volume.name, "--gateway", "gateway0",
                                     "--read-only").stdout.strip())
        result = cluster.run("volume", "set", volume.name, "--read-only", check=False)
        assert "attached by gateway0" in result.stderr
    cluster.wait_until(lambda: volume.get_info()["owner"] is None, "the volume is detached")
    cluster.run("volume", "set", volume.name, "--read-only")
    assert_read_only(volume.get_uri("gateway1"))
    cluster.run("volume", "set", volume.name, "--writable")
    with connect(volume.get_uri()) as handle:
        handle.pwrite(b"next", 0)


def test_volume_grows_under_load(cluster, volume):
    load = volume.start_load()
    load.wait_for_writes(MIB)
    with connect(volume.get_uri()) as handle:
        cluster.run("volume", "resize", volume.name, "--size", 2 * volume.size)
        load.wait_for_writes(MIB)
        handle.pwrite(b"data", volume.size)
    with connect(volume.get_uri()) as handle:
        assert handle.get_size() == 2 * volume.size
        assert handle.pread(4, volume.size) == b"data"
    assert load.get_counter("session_count") == 1
    load.stop()
    volume.history.check()


def test_handover_passes_the_volume_with_the_first_write(cluster, volume):
    source = nbd.NBD()
    source.connect_uri(volume.get_uri())
    assert "attached by gateway0" in get_refusal(volume.get_uri("gateway1"))
    cluster.run("volume", "handover", "start", volume.name, "--to", "gateway1")
    with connect(volume.get_uri("gateway1")) as destination:
        source.pwrite(b"a" * 3 * MIB, 100)
        assert destination.pread(4 * MIB, 99) == b"\0" + b"a" * 3 * MIB + bytes(MIB - 1)
        assert volume.get_info()["owner"] == "gateway0"
        destination.pwrite(b"b", 100)
        with pytest.raises(nbd.Error):
            source.pwrite(b"c", 100)
    assert "handed over to gateway1" in get_refusal(volume.get_uri())
    cluster.run("volume", "handover", "end", volume.name)
    with connect(volume.get_uri()) as handle:
        assert handle.pread(2, 100) == b"ba"


def test_takeover_keeps_a_hung_host_out_when_it_resumes(cluster, volume):
    load = volume.start_load()
    load.wait_for_writes(MIB)
    cluster.pause("gateway0")
    cluster.run("volume", "takeover", volume.name, "--to", "gateway1", "--yes")
    cluster.resume("gateway0")
    cluster.wait_until(lambda: "ending the session" in cluster.read_log("gateway0"),
                       "the old owner is fenced")
    assert "handed over to gateway1" in get_refusal(volume.get_uri())
    load.stop()
    volume.start_load(("gateway1",)).wait_for_writes(MIB)
    volume.history.stop_loads()
    cluster.run("volume", "handover", "end", volume.name)
    volume.check_promises()
