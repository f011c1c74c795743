"""`volume map` and `unmap`, with ext4 on the kernel's NBD driver. The guest is the host.

gateway0 runs in the guest. It reaches the rest of the cluster through QEMU's user network.
"""

import contextlib
import hashlib
import json
import time

import pytest

from harness.cluster import MIB, NODES
from harness.guest import KERNEL_DIRECTORY, Guest, build_initramfs
from harness.processes import run_command
from harness.volume import connect

# Longer than two of the kernel's timeouts, after which it resends or would fail a request.
OUTAGE_SECONDS = 7
MAP = "walbd volume map volume0 --gateway gateway0"


@pytest.fixture
def file_system():
    return "ext4"  # `ldd` executes files of `directory`.


@pytest.fixture
def host(new_cluster, executable, directory, resources):
    cluster = new_cluster
    cluster.configure(gateways=2, encrypt_local=True)
    cluster.start("etcd0", "controller0", *NODES, "gateway1")
    cluster.run("volume", "create", "volume0", "--size=64M")
    walbd = directory / "walbd"
    run_command("strip", "-o", walbd, executable)
    modules = [str(next(KERNEL_DIRECTORY.rglob(f"{name}.ko")))
               for name in ("nbd", "failover", "net_failover", "virtio_net")]
    files = [*cluster.directory.glob("*.pem"), cluster.get_config_path(),
             cluster.directory / "gateway0"]
    initramfs = build_initramfs(directory, [str(walbd), "mkfs.ext4", "e2fsck", "resize2fs"],
                                [*modules, *map(str, files)])
    guest = resources.enter_context(contextlib.closing(Guest(directory, initramfs, [
        "-cpu", "max", "-m", "1G", "-nic", "user,model=virtio-net-pci"])))
    guest.wait_for_boot()
    ports = " ".join(str(cluster.base_port + offset) for offset in (0, 4, 5, 6))
    guest.run(f"""
        mkdir -p /run
        for module in {" ".join(modules)}; do insmod $module; done
        ip link set lo up
        ip link set eth0 up
        ip address add 10.0.2.15/24 dev eth0
        for port in {ports}; do nc -ll -p $port -e nc 10.0.2.2 $port >/dev/null 2>&1 & done
        printf '#!/bin/sh\\nexec {walbd} -c "${{CONFIG:-{cluster.get_config_path()}}}" "$@"' \\
            >/bin/walbd
        chmod +x /bin/walbd""")
    start_gateway(cluster, guest)
    return guest


def start_gateway(cluster, host):
    host.run(f"""
        CONFIG={cluster.get_config_path("gateway0")} walbd gateway >/tmp/gateway.log 2>&1 &
        echo $! >/tmp/gateway.pid
        until grep -qs 'is ready' /tmp/gateway.log; do kill -0 $!; sleep 0.1; done""")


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
    host.run("kill -9 $(cat /tmp/gateway.pid); rm /tmp/gateway.log")  # With requests in flight.
    start_gateway(cluster, host)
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
