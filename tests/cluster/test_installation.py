"""walbd as `cmake --install` and the Debian package deliver it, below a temporary directory."""

import os
import re
import shutil
import signal
from pathlib import Path

import pytest

from harness.cluster import JOURNAL_SIZE, MIB, NODES
from harness.hypervisor import LIBVIRT_ROOT
from harness.processes import run_command, start_child, stop_child

REPOSITORY = Path(__file__).parents[2]
ROLES = ("node", "gateway", "controller", "vmstate-relay", "etcd")
NOBODY_ID = 65534


def build_package(executable, directory):
    # The default level takes a minute of processor time for the debug symbols.
    run_command("env", "DPKG_DEB_COMPRESSOR_LEVEL=0", REPOSITORY / "scripts/package.sh",
                executable.parent, directory)
    [package] = directory.glob("walbd_*.deb")
    return package


@pytest.fixture(params=["cmake", "package"])
def prefix(request, executable, directory):
    root = directory / "root"
    if request.param == "cmake":
        run_command("cmake", "--install", executable.parent, "--prefix", root / "usr")
    else:
        package = build_package(executable, directory)
        run_command("lintian", "--fail-on=error,warning", package)
        run_command("dpkg", "--extract", package, root)
    return root / "usr"


def test_changelogs_start_with_the_version_of_the_executable(executable):
    version = run_command(executable, "--version").stdout.split()[1]
    assert (REPOSITORY / "debian/changelog").read_text().startswith(
        f"walbd ({version.replace('-', '~')}) ")
    heading = re.search(r"^## (.*)", (REPOSITORY / "CHANGELOG.md").read_text(), re.M)[1]
    assert heading == ("Unreleased" if version.endswith("-dev") else version)


@pytest.mark.root
def test_installation_runs_as_normal_user_and_stops_on_sigterm(prefix, new_cluster, executable,
                                                               create_volume, directory):
    for path in ("share/man/man1/walbd.1*", "share/bash-completion/completions/walbd",
                 "share/zsh/*/_walbd", "share/walbd/alerts.yml", "share/walbd/dashboard.json",
                 "share/doc/walbd/docs/operations.md", "lib/sysusers.d/walbd.conf"):
        assert list(prefix.glob(path)), f"{path} is not installed"
    assert len(list(prefix.parent.glob("**/lib/systemd/system/walbd-*.service"))) == len(ROLES)

    cluster = new_cluster
    os.chown(directory, NOBODY_ID, NOBODY_ID)
    shutil.copy(executable.with_name("nbd_history"), prefix / "bin")
    cluster.executable = prefix / "bin/walbd"
    cluster.command_prefix = [
        "env", "--chdir=/", "prlimit", f"--memlock={8 * MIB}", "--nofile=1024:4096",
        "setpriv", f"--reuid={NOBODY_ID}", f"--regid={NOBODY_ID}", "--clear-groups",
        "--pdeathsig=keep"]
    cluster.configure(volatile_cache=False)
    cluster.start("etcd0")
    # These are children, so that their exit codes are known.
    servers = {
        name: start_child([*cluster.command_prefix, cluster.executable, name[:-1], "--config",
                           cluster.get_config_path(name)])
        for name in (*NODES, "controller0", "gateway0")}
    try:
        cluster.wait_until(
            lambda: re.search(r"3 of 3 up\nGateways: +1 of 1 up\nController: +controller0",
                              cluster.run("status", check=False).stdout), "every process is up")
        assert os.stat(f"/proc/{servers['node0'].pid}").st_uid == NOBODY_ID
        volume = create_volume()
        volume.write_and_detach(4 * JOURNAL_SIZE)
        volume.check_promises()
        volume.start_load().wait_for_writes(MIB)
        for server in servers.values():
            server.send_signal(signal.SIGTERM)
    finally:
        exit_codes = {name: stop_child(server) for name, server in servers.items()}
    assert exit_codes == dict.fromkeys(servers, 0)


def test_units_are_valid_and_confined(executable, directory):
    run_command("cmake", "--install", executable.parent, "--prefix", directory / "a prefix")
    for role in ROLES:
        unit = directory / f"a prefix/lib/systemd/system/walbd-{role}.service"
        result = run_command("systemd-analyze", "verify", "--man=no", unit)
        assert result.stdout + result.stderr == ""
        run_command("systemd-analyze", "security", "--offline=yes", "--threshold=25", unit)


def test_package_adds_the_sockets_to_the_apparmor_profile_of_libvirt(executable, directory):
    root = directory / "root"
    shutil.copytree(LIBVIRT_ROOT / "etc/apparmor.d", root / "etc/apparmor.d")
    local_rules = root / "etc/apparmor.d/local/abstractions/libvirt-qemu"
    local_rules.parent.mkdir()
    local_rules.write_text("/srv/other r,")
    package = build_package(executable, directory)
    run_command("dpkg", "--extract", package, root)
    run_command("dpkg", "--control", package, directory / "control")

    def run_script(name, action):
        """Leaves out debhelper's parts, which would act on this machine."""
        script = (directory / "control" / name).read_text().split("# Automatically added")[0]
        run_command("env", f"DPKG_ROOT={root}", "sh", "-c", script, name, action)

    def get_compiled_rules():
        return run_command(
            LIBVIRT_ROOT / "sbin/apparmor_parser", "--skip-kernel-load", "--skip-cache", "--debug",
            "--config-file=/dev/null", "--base", root / "etc/apparmor.d",
            root / "etc/apparmor.d/libvirt/TEMPLATE.qemu").stdout

    for _ in range(2):
        run_script("postinst", "configure")
    assert local_rules.read_text().count("walbd") == 1
    for path in ("/run/walbd/nbd.sock", "/run/walbd-relay/vmstate.sock",
                 "/var/lib/walbd-vhost-user/*.sock", "/srv/other"):
        assert f"({path})" in get_compiled_rules()
    run_script("postrm", "purge")
    assert "walbd" not in get_compiled_rules() and "(/srv/other)" in get_compiled_rules()
