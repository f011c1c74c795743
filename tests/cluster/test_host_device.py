"""`volume map` and `unmap`, with ext4 on the NBD driver of a guest's kernel."""

import contextlib
import hashlib
import json
import shutil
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


def test_map_spares_the_attachment_of_another_host(host, new_cluster):
    name = "map-" + "0" * 36
    new_cluster.run("attachment", "create", "volume0", name, "--gateway=gateway1")
    # Hosts have the same socket path, so the command reaches its local gateway.
    local, remote = (new_cluster.directory / gateway for gateway in ("gateway0", "gateway1"))
    host.run(f"mkdir -p {remote}; ln -s {local}/nbd.sock {remote}/nbd.sock")
    assert "another host" in host.run("! walbd volume map volume0 --gateway gateway1")
    assert list_attachments(new_cluster) == [name]


def test_open_device_is_unmapped_only_by_force_and_then_not_returned(host, new_cluster):
    new_cluster.run("attachment", "create", "volume0", "pod", "--gateway=gateway0")
    command = f"{MAP} --attachment pod"
    device = host.run(command).strip()
    read = f"dd if={device} of=/dev/null count=1 iflag=direct"
    host.run(f"{{ sleep 1000 >/dev/null 2>&1 & }} 7<{device}; echo $! >/tmp/opener.pid")
    assert "another process has" in host.run("! walbd volume unmap volume0")
    host.run(f"{read}; walbd volume unmap volume0 --force")
    assert "is still open" in host.run(f"! {command}")
    host.run(f"""
        kill $(cat /tmp/opener.pid)
        while walbd volume list-mapped | grep -q volume0; do sleep 0.1; done
        {command}
        {read}""")


def test_fenced_device_does_not_join_a_later_attachment_of_its_name(host, new_cluster):
    create = ("attachment", "create", "volume0", "pod", "--gateway=gateway0")
    command = f"{MAP} --attachment pod"
    new_cluster.run(*create)
    device = host.run(command).strip()
    host.run(f"head -c 1 {device} >/dev/null")
    new_cluster.run("attachment", "delete", "volume0", "pod")
    new_cluster.run(*create)
    write = f"dd if=/dev/urandom of={device} bs=4K count=1 oflag=direct"
    host.run(f"({write} && echo 0 || echo 1) >/tmp/status 2>/dev/null &")
    assert "has lost volume" in host.run(f"! {command}")
    assert host.run("""
        walbd volume unmap volume0 --force --if-fenced >/dev/null
        until [ -s /tmp/status ]; do sleep 0.1; done
        cat /tmp/status""") == "1\n"
    assert list_attachments(new_cluster) == ["pod"]


def test_forced_unmap_ends_a_write_that_fills_the_socket(host):
    device = host.run(MAP).strip()
    assert host.run(f"""
        head -c 1 {device} >/dev/null  # The first open reads the partition table.
        kill -STOP $(cat /tmp/gateway.pid)
        (dd if=/dev/zero of={device} bs=4M count=1 oflag=direct && echo 0 || echo 1) \\
            >/tmp/status 2>/dev/null &
        until read -r _ count </sys/block/nbd0/inflight && [ $count -ge 2 ]; do sleep 0.1; done
        walbd volume unmap volume0 --force >/dev/null
        until [ -s /tmp/status ]; do sleep 0.1; done
        cat /tmp/status""") == "1\n"


def test_only_replicas_or_a_tombstone_prove_fencing(new_cluster, directory, resources):
    cluster = new_cluster
    host = resources.enter_context(contextlib.closing(
        HostGuest(cluster, directory, has_confined_gateways=True)))
    host.set_up()
    walbd = f"CONFIG={cluster.get_config_path('gateway0')} walbd volume"
    for name in ("volume0", "deleted", "revoked"):
        cluster.run("volume", "create", name, "--size=1M")
        cluster.run("volume", "grant", name, "--to=gateway0")
        cluster.run("attachment", "create", name, "pod", "--gateway=gateway0")
        host.run(f"{walbd} map {name} --attachment pod")
    assert "no quorum of replicas" in host.run(f"! {walbd} unmap volume0 --force --if-fenced")
    for name in ("deleted", "revoked"):
        cluster.run("attachment", "delete", name, "pod")
    cluster.run("volume", "delete", "deleted", "--yes")
    cluster.run("volume", "detach", "revoked", "--from=gateway0")
    cluster.run("volume", "rename", "revoked", "renamed")
    for name in ("deleted", "revoked"):
        host.run(f"{walbd} unmap {name} --force --if-fenced")
    cluster.kill("etcd0")
    shutil.rmtree(cluster.directory / "etcd0" / "data")
    cluster.start("etcd0")
    host.run(f"! {walbd} unmap volume0 --force --if-fenced")
    host.run("dd if=/dev/nbd0 of=/dev/null count=1 iflag=direct")


def test_unmap_spares_the_device_of_another_cluster(host, new_cluster):
    device = host.run(MAP).strip()
    path = new_cluster.get_config_path()
    error = host.run(f"""
        sed "s/^id = .*/id = '1'/" {path} >{path}.other
        ! CONFIG={path}.other walbd volume unmap volume0 --force 2>&1""")
    host.run(f"dd if=/dev/zero of={device} bs=4K count=1 oflag=direct")
    assert "is for cluster 0000000000000001" in error
    host.run("walbd volume unmap volume0")
