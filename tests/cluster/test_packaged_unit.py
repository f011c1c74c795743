"""The gateway under systemd with its installed unit, beside libvirt's units and QEMU processes."""

import contextlib
import re
from pathlib import Path

import pytest

from harness.cluster import NODES
from harness.guest import Guest, build_initramfs
from harness.hypervisor import GATEWAY_UNIT, LIBVIRT_ROOT, Hypervisor, find_cgroup
from harness.processes import run_command, start_child, stop_child

pytestmark = pytest.mark.root

RELAY_UNIT = "walbd-vmstate-relay.service"
LIBVIRT_UNITS = ("libvirtd.service", "libvirt-guests.service", "virt-guest-shutdown.target")
# Appends its argument to /events if the gateway still serves a while after the call.
PROBE_SCRIPT = """#!/bin/sh
sleep 1
nbdinfo --list 'nbd+unix://?socket=/run/walbd/nbd.sock' && echo "$1" >>/events
exit 0
"""

FIRST_PID, SECOND_PID = 1000, 2000
# Without fstatfs the gateway cannot recognize pidfs, as on Linux before 6.9.
UNIT_SETTINGS = {"packaged": "", "no_pidfs": "SystemCallFilter=~fstatfs"}
HIDDEN_VM_REASON = "cannot identify this VM"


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


def test_package_upgrade_replaces_the_loaded_unit(hypervisor):
    hypervisor.override_gateway_unit("old", "[Service]\nProtectProc=invisible")
    hypervisor.boot()
    hypervisor.run("systemctl", "start", GATEWAY_UNIT)
    hypervisor.override_gateway_unit("old", "")
    script = (Path(__file__).parents[2] / "debian/walbd.postinst").read_text()
    hypervisor.run("sh", "-c", script, "postinst", "configure", "0.1.0")
    assert hypervisor.get_gateway_property("ProtectProc") == "default"


def test_package_removal_stops_the_gateway_and_an_upgrade_does_not(hypervisor):
    hypervisor.boot()
    hypervisor.run("systemctl", "start", GATEWAY_UNIT)
    # A container image has a policy that forbids every action on a service.
    hypervisor.run("sh", "-c", "! test -e $0 || mount --bind /bin/true $0", "/usr/sbin/policy-rc.d")
    script = (Path(__file__).parents[2] / "debian/walbd.prerm").read_text()
    for action, expected_state in (("upgrade", "active"), ("remove", "inactive")):
        hypervisor.run("sh", "-c", script, "prerm", action)
        assert hypervisor.get_gateway_property("ActiveState") == expected_state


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


class VmHost:
    """Runs guests on one volume, as another user than the gateway's."""

    def __init__(self, cluster, hypervisor, volume, directory, stack):
        self._cluster, self._hypervisor, self._volume = cluster, hypervisor, volume
        self._directory, self._stack = directory, stack
        self._initramfs = build_initramfs(directory)

    def start_guest(self, arguments, process_id):
        guest = Guest(self._directory, self._initramfs, arguments,
                      self._hypervisor.get_qemu_prefix(process_id))
        return self._stack.enter_context(contextlib.closing(guest))

    def boot_guest(self, arguments, process_id):
        guest = self.start_guest(arguments, process_id)
        guest.wait_for_boot()
        self.wait_for_attachment(process_id)
        return guest

    def assert_refused(self, arguments, process_id, reason=f"process {FIRST_PID}"):
        result = run_command(*self._hypervisor.get_qemu_prefix(process_id), "qemu-system-x86_64",
                             "-nodefaults", "-display", "none", *arguments, check=False)
        assert result.returncode == 1 and reason in result.stderr, result.stderr

    def kill_guest(self, guest, process_id):
        guest.close()
        self._cluster.wait_until(lambda: not self._hypervisor.has_process(process_id), "QEMU exits")

    def start_process(self, process_id, *command):
        child = start_child([*self._hypervisor.get_qemu_prefix(process_id), *command])
        self._stack.callback(stop_child, child)

    def reuse_process_id(self, process_id):
        self.start_process(process_id, "sleep", "infinity")
        self._cluster.wait_until(lambda: self._hypervisor.has_process(process_id), "sleep runs")

    def control_gateway(self, action):
        self._hypervisor.run("systemctl", action, GATEWAY_UNIT)

    def set_processes_hidden(self, is_hidden):
        """From its next start, the gateway cannot see the VMs in /proc, and refuses new ones."""
        self._hypervisor.override_gateway_unit(
            "hidden", "[Service]\nProtectProc=invisible" if is_hidden else "[Service]")
        self._hypervisor.run("systemctl", "daemon-reload")

    def get_attached_process_id(self):
        return next((holder["process_id"] for holder in self._volume.get_info()["holders"]), None)

    def wait_for_attachment(self, process_id):
        self._cluster.wait_until(lambda: self.get_attached_process_id() == process_id,
                                 f"the volume is attached by process {process_id}")


@pytest.fixture
def vm_host(new_cluster, hypervisor, create_volume, directory, unit_settings):
    hypervisor.override_gateway_unit("settings", f"[Service]\n{UNIT_SETTINGS[unit_settings]}")
    hypervisor.boot()
    hypervisor.run("systemctl", "start", GATEWAY_UNIT)
    with contextlib.ExitStack() as stack:
        yield VmHost(new_cluster, hypervisor, create_volume(), directory, stack)


def write_sector(guest, text):
    guest.run(f"echo {text} | dd of=/dev/vda conv=sync oflag=direct")


def read_sector(guest):
    return guest.run("dd if=/dev/vda count=1 iflag=direct status=none | head -1").strip()


@pytest.mark.parametrize("front_end, unit_settings, is_hidden", [
    ("vhost-user", "packaged", False), ("vhost-user", "no_pidfs", True), ("nbd", "packaged", True),
    ("nbd", "no_pidfs", False)])
def test_second_qemu_that_connects_first_after_a_restart_gets_nothing(
        new_cluster, hypervisor, vm_host, front_end, is_hidden):
    arguments = hypervisor.get_attach_arguments("volume0", front_end)
    first = vm_host.boot_guest(arguments, FIRST_PID)
    write_sector(first, "before")
    hypervisor.run("sh", "-c", f"kill -STOP {FIRST_PID}")
    vm_host.set_processes_hidden(is_hidden)
    vm_host.control_gateway("restart")
    if is_hidden:
        if front_end == "nbd":
            vm_host.assert_refused(arguments, SECOND_PID, reason="")
        else:
            # QEMU 7.2 exits or hangs after a closed handshake
            # (journal/bugs/qemu7_cut_reconnect_hangs_disk.md).
            vm_host.start_process(
                SECOND_PID, "qemu-system-x86_64", "-nodefaults", "-display", "none", *arguments)
        new_cluster.wait_until(lambda: HIDDEN_VM_REASON in new_cluster.read_log("gateway0"),
                               "the gateway refuses the second VM")
    elif front_end == "nbd":
        vm_host.assert_refused(arguments, SECOND_PID)
    else:
        second = vm_host.start_guest(arguments, SECOND_PID)
        new_cluster.wait_until(lambda: str(SECOND_PID) in new_cluster.run(
            "volume", "info", "volume0").stdout.partition("Waiting:")[2], "the second VM waits")
    assert vm_host.get_attached_process_id() == FIRST_PID
    hypervisor.run("sh", "-c", f"kill -CONT {FIRST_PID}")
    assert read_sector(first) == "before"
    write_sector(first, "after")
    first.assert_no_io_errors()

    if front_end == "vhost-user" and not is_hidden:
        second.close()
    vm_host.kill_guest(first, FIRST_PID)
    vm_host.wait_for_attachment(None)


@pytest.mark.parametrize("unit_settings", ["packaged"])
def test_vms_keep_their_connections_to_a_killed_relay(new_cluster, hypervisor, vm_host, directory):
    def kill_relay():
        hypervisor.run("systemctl", "kill", "--signal=KILL", RELAY_UNIT)

    def wait_for_migration(guest):
        def get_final_status():
            status = guest.execute("query-migrate").get("status")
            return status if status in ("completed", "failed") else None

        assert new_cluster.wait_until(get_final_status, "the migration ends") == "completed"

    arguments = hypervisor.get_attach_arguments("volume0", "vhost-user")
    source = vm_host.boot_guest(arguments, FIRST_PID)
    write_sector(source, "before")
    destination = vm_host.start_guest([*arguments, "-incoming", "defer"], SECOND_PID)
    kill_relay()
    source.execute("stop")
    destination.execute("migrate-incoming", uri=f"unix:{directory}/migration")
    source.execute("migrate-set-parameters", **{"max-bandwidth": 1 << 40})
    source.execute("migrate", uri=f"unix:{directory}/migration")
    for guest in source, destination:
        wait_for_migration(guest)
    destination.execute("cont")
    assert read_sector(destination) == "before"
    write_sector(destination, "after")

    vm_host.kill_guest(source, FIRST_PID)
    new_cluster.wait_until(
        lambda: hypervisor.run("systemctl", "show", "--value", "-p", "NFileDescriptorStore",
                               RELAY_UNIT).stdout.strip() == "1",
        "systemd has closed the source's connection")


@pytest.mark.parametrize("unit_settings", ["packaged"])
def test_reload_keeps_the_connection_of_a_vm(new_cluster, hypervisor, vm_host):
    guest = vm_host.boot_guest(hypervisor.get_attach_arguments("volume0", "vhost-user"), FIRST_PID)
    write_sector(guest, "before")
    hypervisor.run("systemctl", "reload", GATEWAY_UNIT)
    new_cluster.wait_until(lambda: "resuming 1 connections" in new_cluster.read_log("gateway0"),
                           "the gateway has restarted")
    assert read_sector(guest) == "before"
    write_sector(guest, "after")
    guest.assert_no_io_errors()
    hypervisor.run("systemctl", "is-active", GATEWAY_UNIT)


@pytest.mark.parametrize("unit_settings", ["packaged"])
def test_qemu_with_the_nbd_arguments_of_release_0_1_is_a_vm(hypervisor, vm_host, qemu_version):
    arguments = [re.sub(r"export=[^,]*", "export=volume0", argument)
                 for argument in hypervisor.get_attach_arguments("volume0", "nbd")]
    vm_host.start_guest([*arguments, "-S"], FIRST_PID)
    vm_host.control_gateway("restart")
    vm_host.assert_refused(arguments, SECOND_PID)


@pytest.mark.parametrize("unit_settings", ["packaged", "no_pidfs"])
def test_process_with_a_reused_id_is_not_the_vm(new_cluster, hypervisor, vm_host):
    arguments = hypervisor.get_attach_arguments("volume0", "vhost-user")
    fenced = vm_host.boot_guest(arguments, FIRST_PID)
    write_sector(fenced, "content")
    new_cluster.run("volume", "takeover", "volume0", "--to", "gateway0", "--yes")
    vm_host.control_gateway("stop")
    vm_host.kill_guest(fenced, FIRST_PID)
    vm_host.control_gateway("start")
    successor = vm_host.boot_guest(arguments, FIRST_PID)
    assert read_sector(successor) == "content"

    vm_host.control_gateway("stop")
    vm_host.kill_guest(successor, FIRST_PID)
    vm_host.reuse_process_id(FIRST_PID)
    assert vm_host.get_attached_process_id() == FIRST_PID
    vm_host.control_gateway("start")
    vm_host.wait_for_attachment(None)


@pytest.mark.parametrize("unit_settings", ["no_pidfs"])
def test_only_a_reboot_proves_the_exit_of_a_hidden_vm_whose_id_is_reused(new_cluster, hypervisor,
                                                                         vm_host):
    arguments = hypervisor.get_attach_arguments("volume0", "nbd")
    guest = vm_host.boot_guest(arguments, FIRST_PID)
    vm_host.control_gateway("stop")
    vm_host.kill_guest(guest, FIRST_PID)
    vm_host.reuse_process_id(FIRST_PID)
    vm_host.set_processes_hidden(True)
    vm_host.control_gateway("start")
    vm_host.assert_refused(arguments, SECOND_PID, HIDDEN_VM_REASON)
    assert vm_host.get_attached_process_id() == FIRST_PID

    vm_host.control_gateway("stop")
    hypervisor.change_boot_id()
    vm_host.control_gateway("start")
    vm_host.wait_for_attachment(None)
    vm_host.set_processes_hidden(False)
    vm_host.control_gateway("restart")
    vm_host.boot_guest(arguments, SECOND_PID)


def test_no_role_reaches_the_files_of_another_through_proc(new_cluster, hypervisor):
    """Each unit keeps its sandbox, and runs a script instead of walbd."""
    roles = ("controller", "gateway", "node")
    hypervisor.write_file("/probe", """
        cat /proc/[0-9]*/root/etc/walbd/*/role 2>/dev/null | sort -u
        ls /run/walbd >/dev/null 2>&1 && echo sockets
        exit 0""")
    for role in roles:
        hypervisor.write_file(f"/etc/walbd/{role}/role", f"{role}\n")
        hypervisor.write_unit(f"walbd-{role}.service.d/zz_probe.conf", f"""[Service]
            Type=exec
            ExecStart=
            ExecStart=/bin/sleep infinity
            ExecReload=
            ExecReload=/bin/sh /probe
            StandardOutput=append:/{role}.log""")
    hypervisor.boot()
    for action in ("start", "reload"):
        for role in ("gateway", "controller", "node"):
            hypervisor.run("systemctl", action, f"walbd-{role}")
    assert {role: (hypervisor.root / f"{role}.log").read_text().split() for role in roles} == {
        "controller": ["controller"], "gateway": ["gateway", "sockets"], "node": ["node"]}
