"""Open bugs that need the devices of Linux 6.1. The whole cluster runs in a guest."""

import contextlib
from pathlib import Path

import pytest

from harness.guest import KERNEL_DIRECTORY, Guest, build_initramfs
from harness.processes import run_command

NBD_CONNECTION_COUNT = 2
OUTAGE_SECONDS = 68


@pytest.fixture
def file_system():
    return "ext4"  # `ldd` executes files of `directory`.


@pytest.fixture
def guest(executable, directory, resources):
    """Has a cluster in /tmp/cluster with node0 on an NVMe drive, and a volume as /dev/nbd0."""
    walbd, client, image = (directory / name for name in ("walbd", "nbd_client", "nvme.img"))
    run_command("strip", "-o", walbd, executable)
    run_command("gcc", "-o", client, Path(__file__).parent / "harness/kernel_nbd_client.c")
    run_command("truncate", "--size=256M", image)
    module = next(KERNEL_DIRECTORY.rglob("nbd.ko"))
    initramfs = build_initramfs(directory, ["etcd", str(walbd), str(client)], [str(module)])
    guest = resources.enter_context(contextlib.closing(Guest(directory, initramfs, [
        "-cpu", "max", "-m", "2G", "-drive", f"file={image},if=none,id=disk,format=raw",
        "-device", "nvme,drive=disk,serial=0",
        "-trace", f"pci_nvme_io_cmd,file={directory}/nvme_trace"])))
    guest.wait_for_boot()
    guest.run(f"""
        ip link set lo up
        ln -s {walbd} /bin/walbd
        walbd dev up --no-start --dir /tmp/cluster --journal-size 8M --store-size 256M
        sed -i 's|"store0.img"|"/dev/nvme0n1"|' /tmp/cluster/node0/walbd.toml
        walbd dev up --dir /tmp/cluster
        export WALBD_CONFIG=/tmp/cluster/walbd.toml
        walbd volume create volume0 --size 1M
        insmod {module}
        uri=$(walbd volume uri volume0)
        {client} "${{uri#*socket=}}" volume0 {NBD_CONNECTION_COUNT} >/dev/console 2>&1 &
        until [ -e /sys/block/nbd0/pid ]; do sleep 1; done
        dd if=/dev/urandom of=/dev/nbd0 bs=64K count=1 oflag=direct""")
    return guest


@pytest.mark.xfail(strict=False, raises=AssertionError,
                   reason="journal/bugs/nvme_space_not_deallocated.md")
def test_deletion_deallocates_nvme_blocks(guest, directory):
    guest.run("sleep 5")  # The idle store flushes its journal.
    trace = directory / "nvme_trace"
    offset = len(trace.read_text())
    guest.run("walbd volume delete volume0 --yes --force -c /tmp/cluster/walbd.toml; sleep 5")
    commands = {line.split()[-1] for line in trace.read_text()[offset:].splitlines()}
    # This kernel never sets the Deallocate bit of Write Zeroes.
    assert "'NVME_NVM_CMD_DSM'" in commands, sorted(commands)


@pytest.mark.xfail(strict=False, raises=AssertionError,
                   reason="journal/bugs/kernel_nbd_client_times_out.md")
def test_kernel_nbd_write_survives_an_outage(guest):
    guest.run(f"""
        node_pids=$(for path in /tmp/cluster/node*/pid; do cat $path; echo; done)
        kill -STOP $node_pids
        dd if=/dev/urandom of=/dev/nbd0 bs=4K count=1 oflag=direct &
        sleep {OUTAGE_SECONDS}
        kill -CONT $node_pids
        wait $!""")
