"""The vhost-user front end without a virtual machine. test_guest.py has one."""

import contextlib
import json
import os
import signal
import socket
import stat
import sys
import xml.etree.ElementTree as ElementTree
from pathlib import Path

import pytest

from harness.cluster import BLOCK_SIZE, JOURNAL_SIZE, MIB, NODES
from harness.processes import TIMEOUT_SECONDS, run_command, start_child, stop_child
from harness.vhost_user import BUFFER_ADDRESS, FrontEnd
from harness.volume import connect

OVERWRITE_SCRIPT = """
import itertools, mmap, sys
with open(sys.argv[1], "r+b") as file:
    memory = mmap.mmap(file.fileno(), 0, offset=int(sys.argv[2]))
for pattern in itertools.cycle([bytes([value]) * len(memory) for value in range(1, 8)]):
    memory[:] = pattern
"""


def get_disk_xml(cluster, volume, *options):
    return cluster.run("volume", "attach-args", volume.name, "--format", "libvirt", *options).stdout


def request_socket(cluster, volume):
    return ElementTree.fromstring(get_disk_xml(cluster, volume)).find("source").get("path")


def is_listening(path):
    with socket.socket(socket.AF_UNIX) as client:
        return client.connect_ex(str(path)) == 0


def test_r11_client_alternates_between_front_ends_while_gateway_restarts(cluster, create_volume):
    volume = create_volume(size=8 * MIB)
    uris = [f"vhost-user:{request_socket(cluster, volume)}", volume.get_uri()]
    load = volume.history.start_load(uris, all_commands=True, reconnect_interval=0.05)
    for _ in range(3):
        load.wait_for_increase("session_count", 5)
        cluster.kill("gateway0")
        cluster.start("gateway0")
    load.wait_for_outstanding_requests()
    volume.check_promises()


@pytest.mark.sanitize
def test_requests_continue_across_gateway_restarts_and_power_cuts(cluster, create_volume,
                                                                  directory):
    """The client never sends a request again, and fails on a repeated or missing completion."""
    volume = create_volume(size=8 * MIB)
    report_path = directory / "report.json"
    with report_path.open("wb") as report_file:
        load = start_child(["env", f"WALBD_CONFIG={cluster.get_config_path()}", cluster.executable,
                            "bench", volume.name, "--overwrite", "--vhost-user", "--queues", 3,
                            "--depth", 96, "--read-percent", 30, "--pattern", "zipf", "--prefill",
                            "--read-back", "--warmup", 0, "--duration", 3600, "--json", "--quiet",
                            "--timeout", TIMEOUT_SECONDS], report_file)

    def wait_for_writes(byte_count):
        def get_journal_bytes():
            assert load.poll() is None, report_path.read_text()
            return cluster.get_statistic("node0", "journal_written_bytes")

        target = get_journal_bytes() + byte_count
        cluster.wait_until(lambda: get_journal_bytes() >= target, "writes continue", 0.02)

    try:
        wait_for_writes(JOURNAL_SIZE)
        for stop_gateway, nodes in 3 * [(cluster.kill, ()), (cluster.stop, ()),
                                        (cluster.kill, NODES[:1]), (cluster.kill, NODES)]:
            cluster.kill(*nodes)
            stop_gateway("gateway0")
            cluster.start_all()
            volume.wait_until_healthy()
            wait_for_writes(2 * MIB)
        load.send_signal(signal.SIGINT)
        assert load.wait(TIMEOUT_SECONDS) == 0, report_path.read_text()
    finally:
        load.kill()
    report = json.loads(report_path.read_text())
    print(report)
    assert report["reconnect_count"] == 12 and report["reads"]["count"] > 0
    volume.verify()
    volume.assert_undamaged()


@pytest.mark.sanitize
def test_buffer_that_changes_in_flight_is_stored_alike_on_every_replica(cluster, create_volume):
    volume = create_volume(size=16 * MIB)
    with contextlib.closing(FrontEnd(request_socket(cluster, volume), MIB)) as front_end:
        overwriter = start_child([sys.executable, "-c", OVERWRITE_SCRIPT,
                                  f"/proc/{os.getpid()}/fd/{front_end.memory_file}",
                                  BUFFER_ADDRESS])

        def write_and_find_mixed_block():
            for offset in range(0, volume.size, MIB):
                front_end.write(offset, MIB)
            with connect(volume.get_uri()) as handle:
                content = handle.pread(volume.size, 0)
            return any(content[offset] != content[offset + BLOCK_SIZE - 1]
                       for offset in range(0, volume.size, BLOCK_SIZE))

        try:
            cluster.wait_until(write_and_find_mixed_block, "a block changes while it is copied", 0)
        finally:
            stop_child(overwriter)
    volume.wait_until_healthy()
    volume.verify()
    volume.assert_undamaged()


@pytest.mark.sanitize
def test_truncated_guest_memory_affects_only_its_own_connection(cluster, create_volume):
    volume, other_volume = create_volume("volume0"), create_volume("volume1")
    load = other_volume.start_load()
    for size in (0, BUFFER_ADDRESS + BLOCK_SIZE):
        with contextlib.closing(FrontEnd(request_socket(cluster, volume), MIB)) as front_end:
            front_end.memory[BUFFER_ADDRESS:] = b"a" * MIB
            front_end.write(0, MIB)
            cluster.pause("gateway0")
            front_end.submit_write(0, MIB)
            os.ftruncate(front_end.memory_file, size)
            cluster.resume("gateway0")
            front_end.wait_for_disconnection()
        with connect(volume.get_uri()) as handle:
            assert handle.pread(MIB, 0) == b"a" * MIB
    assert cluster.read_log("gateway0").count("a shared file was truncated") == 2
    load.wait_for_writes(MIB)
    other_volume.check_promises()


def test_socket_is_private_and_lasts_until_it_is_deleted(cluster, volume):
    path = Path(request_socket(cluster, volume))
    assert stat.S_IMODE(path.stat().st_mode) == 0o600
    assert stat.S_IMODE(path.parent.stat().st_mode) == 0o700
    path.chmod(0o660)
    data_file = path.with_name("data.sock")
    data_file.with_suffix(".tmp").write_text("data")
    data_file.with_suffix(".tmp").rename(data_file)
    for stop_gateway in (cluster.kill, cluster.stop):
        stop_gateway("gateway0")
        assert not is_listening(path)
        cluster.start("gateway0")
        assert is_listening(path) and stat.S_IMODE(path.stat().st_mode) == 0o660
    assert data_file.read_text() == "data"

    def count_listeners():
        return Path("/proc/net/unix").read_text().count(str(path.parent))

    cluster.wait_until(lambda: count_listeners() == 1, "only the listener remains")
    path.unlink()
    cluster.wait_until(lambda: count_listeners() == 0, "the gateway stops listening")


def test_attach_args_names_what_is_wrong(cluster, create_volume):
    def get_error(*arguments):
        result = cluster.run("volume", "attach-args", *arguments, check=False)
        assert result.returncode != 0 and result.stdout == ""
        return result.stderr

    assert "missing does not exist" in get_error("missing")
    assert "exceeds the maximum of 107 bytes" in get_error(create_volume(100 * "x").name)
    volume = create_volume()
    assert "'gateway7' is not registered" in get_error(volume.name, "--gateway", "gateway7")
    cluster.stop("gateway0")
    with cluster.edit_config("gateway0") as config:
        del config["gateway"]["vhost_user_directory"]
    cluster.start("gateway0")
    assert "has no vhost_user_directory" in get_error(volume.name)


@pytest.mark.parametrize("front_end", ["vhost-user", "nbd"])
def test_libvirt_accepts_the_disk(cluster, volume, directory, front_end):
    disk = get_disk_xml(cluster, volume, "--front-end", front_end, "--read-only")
    domain_path = directory / "domain.xml"
    domain_path.write_text(f"""<domain type='test'><name>guest</name><memory>1024</memory>
        <memoryBacking><source type='memfd'/><access mode='shared'/></memoryBacking>
        <os><type>hvm</type></os><devices>{disk}</devices></domain>""")
    output = run_command("virsh", "--quiet", "--connect", "test:///default",
                         f"define {domain_path}; dumpxml guest").stdout
    source = ElementTree.fromstring(output).find("devices/disk/source")
    assert f"{volume.name}@ro" in (source.get("path") or source.get("name"))
