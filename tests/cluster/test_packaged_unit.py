"""The gateway under systemd with its installed unit, beside libvirt's units and QEMU processes."""

import contextlib
import re

import pytest

from harness.cluster import NODES
from harness.hypervisor import GATEWAY_UNIT, LIBVIRT_ROOT, Hypervisor, find_cgroup
from harness.processes import start_child, stop_child

pytestmark = pytest.mark.root

LIBVIRT_UNITS = ("libvirtd.service", "libvirt-guests.service", "virt-guest-shutdown.target")
# Appends its argument to /events if the gateway still serves a while after the call.
PROBE_SCRIPT = """#!/bin/sh
sleep 1
nbdinfo --list 'nbd+unix://?socket=/run/walbd/nbd.sock' && echo "$1" >>/events
exit 0
"""


@pytest.fixture
def hypervisor(new_cluster, directory):
    """It has not booted yet. The cluster's other processes are running."""
    cgroup = find_cgroup()
    if not cgroup:
        pytest.skip("needs a writable cgroup2 file system")
    new_cluster.configure()
    new_cluster.start("etcd0", "controller0", *NODES)
    with contextlib.closing(Hypervisor(new_cluster, directory, cgroup)) as hypervisor:
        yield hypervisor


def install_libvirt_units(hypervisor):
    """They have the packaged ordering, and probe the gateway instead of running libvirt."""
    hypervisor.write_file("/probe", PROBE_SCRIPT)
    (hypervisor.root / "probe").chmod(0o755)
    for name in LIBVIRT_UNITS:
        text = (LIBVIRT_ROOT / "lib/systemd/system" / name).read_text()
        lines = ["[Unit]", *re.findall(r"^(?:After|Before)=.*", text, re.M)]
        if name.endswith(".service"):
            lines += ["[Service]", "Type=oneshot", "RemainAfterExit=yes",
                      "ExecStart=/probe 'start %N'", "ExecStop=/probe 'stop %N'"]
        hypervisor.write_unit(name, "\n".join(lines))
    hypervisor.write_unit("multi-user.target",
                          f"[Unit]\nWants={' '.join(LIBVIRT_UNITS)} {GATEWAY_UNIT}")


def test_gateway_runs_from_before_libvirt_starts_until_after_it_stops(hypervisor):
    install_libvirt_units(hypervisor)
    hypervisor.override_gateway_unit("slow_start", "[Service]\nExecStartPre=sleep 2")
    hypervisor.boot()
    for target in ("multi-user.target", "shutdown.target"):
        hypervisor.run("systemctl", "start", target)
    assert sorted((hypervisor.root / "events").read_text().splitlines()) == [
        "start libvirt-guests", "start libvirtd", "stop libvirt-guests", "stop libvirtd"]


def test_scope_of_a_virtual_machine_stops_before_the_gateway(new_cluster, hypervisor):
    install_libvirt_units(hypervisor)
    hypervisor.boot()
    hypervisor.run("systemctl", "start", GATEWAY_UNIT)
    scope = start_child([
        *hypervisor.command_prefix, "systemd-run", "--quiet", "--scope", "--unit=machine-vm1",
        "sh", "-c", "trap '/probe stop; exit' TERM; touch /started; while sleep 0.1; do :; done"])
    try:
        new_cluster.wait_until((hypervisor.root / "started").exists, "the scope has started")
        hypervisor.run("systemctl", "start", "shutdown.target")
    finally:
        stop_child(scope)
    assert (hypervisor.root / "events").read_text() == "stop\n"


def test_libvirt_starts_while_the_gateway_waits_for_etcd(new_cluster, hypervisor):
    install_libvirt_units(hypervisor)
    hypervisor.boot()
    assert hypervisor.get_gateway_property("JobRunningTimeoutUSec") == "1min 30s"
    hypervisor.override_gateway_unit("timeout", "[Unit]\nJobRunningTimeoutSec=2")
    hypervisor.run("systemctl", "daemon-reload")
    new_cluster.stop("etcd0")
    hypervisor.run("systemctl", "start", "multi-user.target")
    hypervisor.run("systemctl", "is-active", "libvirtd.service")
    assert hypervisor.get_gateway_property("ActiveState") == "activating"
    new_cluster.start("etcd0")
    new_cluster.wait_until(lambda: hypervisor.get_gateway_property("ActiveState") == "active",
                           "the gateway is ready")
    assert hypervisor.get_gateway_property("NRestarts") == "0"
