"""A Linux guest in QEMU, emulated so that it needs no access to KVM.

The guest runs from an initramfs that holds BusyBox and copies of host programs. The kernel is the
one that `scripts/install-dependencies.sh test` unpacks.
"""

import base64
import contextlib
import json
import re
import shlex
import shutil
import socket
import tempfile
from pathlib import Path
from typing import Any, Iterable

from .cluster import Cluster
from .processes import TIMEOUT_SECONDS, run_command, start_child, wait_until

KERNEL_DIRECTORY = Path("/var/cache/walbd-guest-kernel")
MEMORY_SIZE = "512M"

_MODULES = ("virtio_ring", "virtio", "virtio_pci_legacy_dev", "virtio_pci_modern_dev",
            "virtio_pci", "virtio_blk")
_PROGRAM_PATH = "/usr/bin:/usr/sbin:/bin:/sbin"

# Runs each line from the second serial port as a base64-encoded script, and answers with one line.
_INIT_SCRIPT = f"""#!/busybox/busybox sh
/busybox/busybox --install -s /busybox
export PATH={_PROGRAM_PATH}:/busybox
mkdir -p /bin /dev /proc /sys /tmp /mnt
ln -s /busybox/sh /bin/sh
chmod 1777 /tmp
mount -t devtmpfs none /dev
mount -t proc none /proc
mount -t sysfs none /sys
mkdir /dev/shm
mount -t tmpfs none /dev/shm
for module in {" ".join(_MODULES)}; do insmod /modules/$module.ko; done
exec 3<>/dev/ttyS1
stty raw -echo <&3
echo ready >&3
while read -r script <&3; do
  echo "$script" | base64 -d >/tmp/script
  sh -e /tmp/script </dev/null >/tmp/output 2>&1
  echo "$? $(base64 -w 0 /tmp/output)" >&3
done
"""


def build_initramfs(directory: Path, programs: Iterable[str] = (),
                    data_paths: Iterable[str] = ()) -> Path:
    """Returns an image with `programs`, their libraries and `data_paths` at their host paths."""
    assert KERNEL_DIRECTORY.exists(), "run scripts/install-dependencies.sh test"
    root = Path(tempfile.mkdtemp(prefix="initramfs-", dir=directory))
    root.chmod(0o755)

    def copy_path(source: Path, target: Path | None = None) -> None:
        target = root / (target or source.relative_to("/"))
        target.parent.mkdir(parents=True, exist_ok=True)
        if source.is_dir():
            shutil.copytree(source, target, dirs_exist_ok=True, ignore_dangling_symlinks=True)
        else:
            shutil.copy(source, target)

    copy_path(Path("/bin/busybox"), Path("busybox/busybox"))
    for module in _MODULES:
        copy_path(next(KERNEL_DIRECTORY.rglob(f"{module}.ko")), Path(f"modules/{module}.ko"))
    for program in programs:
        path = shutil.which(program, path=_PROGRAM_PATH) or program
        for name in [path, *re.findall(r"(/\S+) \(0x", run_command("ldd", path).stdout)]:
            copy_path(Path(name))
    for name in data_paths:
        copy_path(Path(name))
    (root / "init").write_text(_INIT_SCRIPT)
    (root / "init").chmod(0o755)

    image = root.with_suffix(".cpio")
    run_command("sh", "-c", 'cd "$0" && find . | busybox cpio -o -H newc -R 0:0 >"$1"', root, image)
    shutil.rmtree(root)
    return image


def get_attach_arguments(cluster: Cluster, volume_name: str, front_end: str,
                         gateway: str = "gateway0", options: Iterable[str] = ()) -> list[str]:
    """Returns the QEMU arguments for the volume as /dev/vda, and for the guest's memory."""
    return shlex.split(cluster.run("volume", "attach-args", volume_name, "--front-end", front_end,
                                   "--gateway", gateway, "--memory", MEMORY_SIZE,
                                   *options).stdout)


class Guest:
    """One QEMU process. Closing it is a power cut for the guest."""

    def __init__(self, directory: Path, initramfs: Path, arguments: Iterable[object]) -> None:
        """Returns once QEMU has started. The guest boots, unless `arguments` has -incoming."""
        self._directory = Path(tempfile.mkdtemp(prefix="guest-", dir=directory))
        self._resources = contextlib.ExitStack()
        with contextlib.ExitStack() as stack:
            listeners = [stack.enter_context(socket.create_server(
                str(self._directory / name), family=socket.AF_UNIX)) for name in ("shell", "qmp")]
            self._process = start_child([
                "qemu-system-x86_64", "-accel", "tcg", "-smp", 2, "-nodefaults", "-no-reboot",
                "-display", "none", "-kernel", next(KERNEL_DIRECTORY.glob("boot/vmlinuz-*")),
                "-initrd", initramfs,
                # The timer check fails when the host is too busy to deliver interrupts on time.
                "-append", "console=ttyS0 loglevel=5 panic=-1 no_timer_check cryptomgr.notests",
                "-serial", f"file:{self._directory}/console",
                "-serial", f"unix:{self._directory}/shell",
                "-qmp", f"unix:{self._directory}/qmp", *arguments])
            self._resources.callback(self._process.wait)
            self._resources.callback(self._process.kill)
            stack.push(lambda error_type, *_: self.close() if error_type else None)
            self._shell, self._monitor = (self._accept(listener) for listener in listeners)
            self._read_line(self._monitor)
            self.execute("qmp_capabilities")

    def close(self) -> None:
        self._resources.close()

    def wait_for_boot(self) -> None:
        assert self._read_line(self._shell) == "ready"

    def run(self, script: str, check: bool = True) -> str:
        """Returns the output of `sh -e`. The background jobs of `script` must redirect theirs."""
        self._shell.write(base64.b64encode(script.encode()) + b"\n")
        self._shell.flush()
        exit_code, _, encoded_output = self._read_line(self._shell).partition(" ")
        output = base64.b64decode(encoded_output).decode(errors="replace")
        assert not check or exit_code == "0", f"{script}\nexited with {exit_code}:\n{output}"
        return output

    def execute(self, command: str, **arguments: object) -> Any:
        """Runs a QMP command and returns its result."""
        self._monitor.write(json.dumps({"execute": command, "arguments": arguments}).encode())
        self._monitor.flush()
        while "event" in (reply := json.loads(self._read_line(self._monitor))):
            pass
        assert "return" in reply, f"{command}: {reply}"
        return reply["return"]

    def read_console(self) -> str:
        path = self._directory / "console"
        return path.read_text(errors="replace") if path.exists() else ""

    def assert_no_io_errors(self) -> None:
        log = self.run("dmesg")
        assert not re.search(r"I/O error|EXT4-fs (error|warning)|is not a head", log), log[-4000:]

    def _accept(self, listener: socket.socket) -> Any:
        def try_accept() -> socket.socket | None:
            assert self._process.poll() is None, f"QEMU exited with {self._process.returncode}"
            with contextlib.suppress(BlockingIOError):
                return listener.accept()[0]
            return None

        listener.setblocking(False)
        connection = self._resources.enter_context(wait_until(try_accept, "QEMU connects"))
        connection.settimeout(TIMEOUT_SECONDS)
        return self._resources.enter_context(connection.makefile("rwb"))

    def _read_line(self, stream: Any) -> str:
        line = b""
        with contextlib.suppress(TimeoutError, ConnectionError):
            line = stream.readline()
        assert line, (f"no answer from QEMU, whose exit code is {self._process.poll()}:\n"
                      f"{self.read_console()[-4000:]}")
        return line.decode().rstrip("\r\n")
