"""`volume map` and `unmap`, with ext4 on the NBD driver of a guest's kernel."""

import contextlib
import hashlib
import json
import time

import pytest

from harness.cluster import MIB
from harness.host_guest import HostGuest
from harness.volume import connect

# Longer than two of the kernel's timeouts, after which it resends or would fail a request.
OUTAGE_SECONDS = 7
MAP = "walbd volume map volume0 --gateway gateway0"


@pytest.fixture
def file_system():
    return "ext4"  # `ldd` executes files of `directory`.


@pytest.fixture
def host(new_cluster, directory, resources):
    host = resources.enter_context(contextlib.closing(
        HostGuest(new_cluster, directory, ["mkfs.ext4", "e2fsck", "resize2fs"])))
    host.set_up()
    new_cluster.run("volume", "create", "volume0", "--size=64M")
    return host


def list_attachments(cluster):
    attachments = json.loads(cluster.run("attachment", "list", "volume0", "--json").stdout)
    return [attachment["name"] for attachment in attachments]


def hash_volume(cluster):
    with connect(cluster.run("volume", "uri", "volume0", "--gateway=gateway1").stdout.strip()) as \
            handle:
        return hashlib.md5(handle.pread(MIB, 0)).hexdigest()


def test_file_system_survives_faults_and_grows(host, new_cluster):
    cluster = new_cluster
    device = host.run(MAP).strip()
    host.run(f"""
        mkfs.ext4 -q -b 4096 {device}
        mount {device} /mnt
        head -c {MIB} /dev/urandom >/tmp/data
        (index=0
         until [ -e /tmp/stop ]; do
           dd if=/tmp/data of=/mnt/$((index % 8)) bs=64K oflag=direct conv=fsync || exit
           echo $((index += 1)) >>/tmp/count
         done
         touch /tmp/stopped) >/tmp/writer.log 2>&1 &""")

    def wait_for_writes():
        def count_writes():
            return int(host.run("touch /tmp/count; wc -l </tmp/count"))

        count = count_writes()
        cluster.wait_until(lambda: count_writes() > count + 1, "the writer continues")

    wait_for_writes()
    cluster.pause("node0", "node1")
    time.sleep(OUTAGE_SECONDS)
    host.kill_gateway()  # With requests in flight.
    host.start_gateway()
    cluster.resume("node0", "node1")
    wait_for_writes()
    cluster.run("volume", "resize", "volume0", "--size=128M")
    cluster.wait_until(lambda: int(host.run(f"blockdev --getsize64 {device}")) == 128 * MIB,
                       "the keeper has seen the new size")
    assert "is mounted" in host.run("walbd volume unmap volume0", check=False)
    host.run(f"""
        resize2fs {device}
        touch /tmp/stop
        until [ -e /tmp/stopped ]; do sleep 0.1; done
        umount /mnt
        walbd volume unmap volume0""")
    assert list_attachments(cluster) == []
    host.run(f"""
        device=$({MAP} --read-only)
        e2fsck -fn $device
        mount -r $device /mnt
        for file in /mnt/?; do cmp $file /tmp/data; done
        [ $(stat -f -c %b /mnt) -gt 20000 ]""")
    host.assert_no_io_errors()


def test_mapping_is_exclusive_repeatable_and_fenced(host, new_cluster):
    cluster = new_cluster
    cluster.run("attachment", "create", "volume0", "other", "--gateway=gateway1")
    assert "other" in host.run(f"! {MAP}")
    cluster.run("attachment", "delete", "volume0", "other")
    # As a reboot leaves it.
    cluster.run("attachment", "create", "volume0", "map-" + "0" * 36, "--gateway=gateway0")
    device = host.run(MAP).strip()
    assert host.run(MAP).strip() == device
    attachment, = list_attachments(cluster)
    assert cluster.run("attachment", "create", "volume0", "other", "--gateway=gateway1",
                       check=False).returncode != 0
    write = f"dd if=/dev/urandom of={device} bs=1M count=1 oflag=direct"
    content_hash = host.run(f"{write} 2>/dev/null; head -c {MIB} {device} | md5sum").split()[0]

    cluster.run("attachment", "delete", "volume0", attachment)
    host.run(f"({write} && echo 0 || echo 1) >/tmp/status 2>/dev/null &")
    assert "has lost volume" in host.run(f"! {MAP}")
    assert host.run("""
        walbd volume unmap volume0 --force >/dev/null
        until [ -s /tmp/status ]; do sleep 0.1; done
        cat /tmp/status""") == "1\n"
    assert hash_volume(cluster) == content_hash

    # A host with only its gateway's certificate, and an orchestrator's attachment.
    cluster.run("attachment", "create", "volume0", "pod", "--gateway=gateway0")
    assert content_hash in host.run(f"""
        export CONFIG={cluster.get_config_path("gateway0")}
        head -c {MIB} $(walbd volume map volume0 --attachment pod) | md5sum
        walbd volume unmap volume0
        walbd volume unmap volume0""")
    assert list_attachments(cluster) == ["pod"]
