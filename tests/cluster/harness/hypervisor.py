"""A container in which systemd runs the installed units, such as that of a cluster's gateway0.

It has its own processes, cgroup and root directory. It shares the network, the test's directory
and, read-only, the machine's programs. Of systemd's own units it has none.
"""

import os
import shlex
import shutil
import subprocess
import uuid
from pathlib import Path

import tomli_w

from .cluster import Cluster
from .guest import MEMORY_SIZE
from .processes import TIMEOUT_SECONDS, run_command, start_child, wait_until

LIBVIRT_ROOT = Path("/var/cache/walbd-libvirt")
GATEWAY_UNIT = "walbd-gateway.service"

_WALBD_ID = 60001
_QEMU_ID = 60002
_ETCD_ID = 60003
_PREFIX = "/opt/walbd"
_BOOT_ID_PATH = "/proc/sys/kernel/random/boot_id"

# Runs as process 1. /proc/sys and /sys are read-only, so systemd cannot change the machine.
_INIT_SCRIPT = f"""
root=$0 test_directory=$1
mount --bind "$root" "$root" && cd "$root"
for path in /usr /var/cache; do mkdir -p ".$path"; mount --bind -o ro "$path" ".$path"; done
mkdir -p dev proc run sys tmp var/tmp
mount -t tmpfs -o mode=755 none run
mount -t tmpfs -o mode=755 none dev
for name in null zero full random urandom tty; do cp -a "/dev/$name" dev; done
mkdir dev/pts dev/shm
mount -t devpts -o newinstance,ptmxmode=666 none dev/pts && ln -s pts/ptmx dev/ptmx
mount -t tmpfs none dev/shm
mkdir -p ".$test_directory" && mount --bind "$test_directory" ".$test_directory"
mount -t proc none proc
mount --bind -o ro proc/sys proc/sys
mount --bind boot_id .{_BOOT_ID_PATH}
mount -t sysfs -o ro none sys
mount -t cgroup2 none sys/fs/cgroup
pivot_root . tmp && umount --lazy /tmp && mount --make-rshared /
exec env -i container=test SYSTEMD_UNIT_PATH=/etc/systemd/system:/run/systemd/transient:\\
{_PREFIX}/lib/systemd/system /usr/lib/systemd/systemd --unit=basic.target --log-target=null
"""


def find_cgroup() -> Path | None:
    """Returns this process's directory in the unified hierarchy, if that is writable."""
    mount_points = run_command("findmnt", "--noheadings", "--list", "--types=cgroup2",
                               "--options=rw", "--output=TARGET", check=False).stdout.split()
    if not mount_points:
        return None
    return Path(mount_points[0] + Path("/proc/self/cgroup").read_text().split("0::")[1].strip())


class Machine:
    prefix = Path(_PREFIX)

    def __init__(self, executable: Path, directory: Path, parent_cgroup: Path) -> None:
        """Installs walbd, and configures nothing."""
        self.root = directory / "hypervisor"
        self._directory = directory
        self._cgroup = parent_cgroup / directory.name
        self._container: subprocess.Popen[bytes] | None = None
        run_command("env", f"DESTDIR={self.root}", "cmake", "--install", executable.parent,
                    "--prefix", _PREFIX)
        for name in ("bin", "lib", "lib64", "sbin"):
            (self.root / name).symlink_to(f"usr/{name}")
        users = {"root": 0, "walbd": _WALBD_ID, "walbd-etcd": _ETCD_ID}
        self.write_file("/etc/passwd",
                        "".join(f"{name}:x:{uid}:{uid}::/:\n" for name, uid in users.items()))
        self.write_file("/etc/machine-id", uuid.uuid4().hex + "\n")
        self.write_file("/etc/os-release", "ID=debian\n")
        self.change_boot_id()
        for name in ("basic", "sysinit", "shutdown"):
            self.write_unit(f"{name}.target", "[Unit]\nDefaultDependencies=no\n")

    def write_file(self, path: str, text: str) -> None:
        target = self.root / path.lstrip("/")
        target.parent.mkdir(parents=True, exist_ok=True)
        target.write_text(text)

    def write_unit(self, name: str, text: str) -> None:
        self.write_file(f"/etc/systemd/system/{name}", text)

    def change_boot_id(self) -> None:
        self.write_file("/boot_id", f"{uuid.uuid4()}\n")

    def boot(self) -> None:
        self._cgroup.mkdir()
        self._container = start_child([
            "sh", "-c", 'echo $$ >"$0/cgroup.procs" && exec "$@"', self._cgroup,
            "setpriv", "--pdeathsig=KILL", "unshare", "--pid", "--mount", "--cgroup", "--uts",
            "--ipc", "--kill-child", "sh", "-ec", _INIT_SCRIPT, self.root, self._directory])
        children = Path(f"/proc/{self._container.pid}/task/{self._container.pid}/children")

        def find_systemd() -> str | None:
            assert self._container and self._container.poll() is None, "the container has exited"
            return next((pid for pid in children.read_text().split()
                         if os.path.exists(f"/proc/{pid}/root/run/systemd/private")), None)

        self._systemd_pid = wait_until(find_systemd, "systemd runs")
        self.command_prefix = ["nsenter", f"--target={self._systemd_pid}", "--pid", "--mount",
                               "--cgroup"]

    def run(self, *arguments: object, check: bool = True) -> subprocess.CompletedProcess[str]:
        return run_command(*self.command_prefix, *arguments, check=check)

    def close(self) -> None:
        """Kills every process, like a power cut."""
        if not self._container:
            return
        self._container.kill()
        self._container.wait(TIMEOUT_SECONDS)
        self._container = None
        wait_until(lambda: "populated 0" in (self._cgroup / "cgroup.events").read_text(),
                   "the container's processes have exited")
        for path, _, _ in os.walk(self._cgroup, topdown=False):
            os.rmdir(path)


class Hypervisor(Machine):
    def __init__(self, cluster: Cluster, directory: Path, parent_cgroup: Path) -> None:
        """`cluster` is configured, and `directory` contains its directory."""
        super().__init__(cluster.executable, directory, parent_cgroup)
        self._config_path = cluster.get_config_path()
        # The unit mounts its own /proc.
        self.override_gateway_unit("test", f"""[Service]
            BindReadOnlyPaths=/boot_id:{_BOOT_ID_PATH}
            StandardOutput=append:{cluster.directory}/gateway0/log""")

        config = cluster.read_config("gateway0")
        config["gateway"].update(listen=["unix:/run/walbd/nbd.sock"],
                                 vhost_user_directory="/var/lib/walbd-vhost-user")
        shutil.copytree(cluster.directory / "gateway0", self.root / "etc/walbd/gateway")
        self.write_file("/etc/walbd/gateway/walbd.toml", tomli_w.dumps(config))
        run_command("chown", "-R", _WALBD_ID, self.root / "etc/walbd/gateway")

    def override_gateway_unit(self, name: str, text: str) -> None:
        self.write_unit(f"{GATEWAY_UNIT}.d/{name}.conf", text)

    def get_qemu_prefix(self, process_id: int) -> list[str]:
        """Returns a prefix that runs a command in the container as QEMU's user, with this id."""
        # It keeps the machine's mounts until it has set the next id, which /proc/sys needs.
        return ["nsenter", f"--target={self._systemd_pid}", "--pid", "setpriv", "--pdeathsig=KILL",
                "sh", "-ec", 'echo "$0" >/proc/sys/kernel/ns_last_pid; "$@"; exit',
                str(process_id - 1), "nsenter", f"--target={self._systemd_pid}", "--mount",
                "setpriv", f"--reuid={_QEMU_ID}", f"--regid={_QEMU_ID}", "--clear-groups",
                # The capability lets it open the test's files and the gateway's sockets.
                "--inh-caps=+dac_override", "--ambient-caps=+dac_override", "--pdeathsig=KILL"]

    def has_process(self, process_id: int) -> bool:
        return os.path.exists(f"/proc/{self._systemd_pid}/root/proc/{process_id}")

    def get_attach_arguments(self, volume_name: str, front_end: str) -> list[str]:
        return shlex.split(self.run(
            "env", f"WALBD_CONFIG={self._config_path}", f"{_PREFIX}/bin/walbd", "volume",
            "attach-args", volume_name, "--front-end", front_end, "--memory", MEMORY_SIZE).stdout)

    def get_gateway_property(self, name: str) -> str:
        return self.run("systemctl", "show", "--value", "-p", name, GATEWAY_UNIT).stdout.strip()
