"""A Linux guest in QEMU, emulated so that it needs no access to KVM.

The guest runs from an initramfs that holds BusyBox and copies of host programs. The kernel is the
one that `scripts/install-dependencies.sh test` unpacks. QEMU is the first in $PATH, which the
fixture `qemu_version` varies.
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

from .cluster import MIB, Cluster
from .processes import TIMEOUT_SECONDS, run_command, start_child, wait_until

KERNEL_DIRECTORY = Path("/var/cache/walbd-guest-kernel")
MEMORY_SIZE = "512M"

_QEMU_10_ROOT = Path("/var/cache/walbd-qemu-10")
_QEMU_10_SCRIPT = f"""#!/bin/bash
root={_QEMU_10_ROOT}/usr
libraries=$root/lib/x86_64-linux-gnu
export QEMU_MODULE_DIR=$libraries/qemu
exec -a qemu-system-x86_64 $libraries/ld-linux-x86-64.so.2 --library-path $libraries \\
  $root/bin/qemu-system-x86_64 -L $root/share/qemu -L $root/share/seabios "$@"
"""
# The timer check fails when the host is too busy to deliver interrupts on time. QEMU 10 can abort
# if one processor maps PCI devices while another runs, so the init script starts the second.
_KERNEL_COMMAND_LINE = ("console=ttyS0 loglevel=5 panic=-1 no_timer_check cryptomgr.notests "
                        "maxcpus=1")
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
echo 1 >/sys/devices/system/cpu/cpu1/online || exit
exec 3<>/dev/ttyS1
stty raw -echo <&3
echo ready >&3
# In a subshell, because the exit of an orphan makes process 1 drop the line that it is reading.
(while read -r script <&3; do
  echo "$script" | base64 -d >/tmp/script
  sh -e /tmp/script </dev/null >/tmp/output 2>&1
  echo "$? $(base64 -w 0 /tmp/output)" >&3
done)
exit
"""


def build_initramfs(directory: Path, programs: Iterable[str] = (),
                    data_paths: Iterable[str] = (), payload: bytes = b"") -> Path:
    """Returns an image with `programs`, their libraries and `data_paths` at their host paths.

    `payload` is the content of /payload.
    """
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
    (root / "payload").write_bytes(payload)
    (root / "init").write_text(_INIT_SCRIPT)
    (root / "init").chmod(0o755)

    image = root.with_suffix(".cpio")
    run_command("sh", "-c", 'cd "$0" && find . | busybox cpio -o -H newc -R 0:0 >"$1"', root, image)
    shutil.rmtree(root)
    return image


def build_uefi_disk(directory: Path, initramfs: Path) -> Path:
    """Returns a disk image whose only file is a unified kernel image with `initramfs`."""
    command_line, boot_file, image = (directory / name for name in ("cmdline", "efi", "uefi.img"))
    command_line.write_text(_KERNEL_COMMAND_LINE)
    sections = [(".cmdline", command_line, 0x30000), (".linux", _find_kernel(), 0x2000000),
                (".initrd", initramfs, 0x3000000)]
    run_command("objcopy", *(option for name, path, address in sections for option in (
        f"--add-section={name}={path}", f"--change-section-vma={name}={address:#x}")),
        "/usr/lib/systemd/boot/efi/linuxx64.efi.stub", boot_file)
    run_command("mformat", "-C", "-i", image, "-T", (boot_file.stat().st_size + 8 * MIB) // 512)
    run_command("mmd", "-i", image, "::EFI", "::EFI/BOOT")
    run_command("mcopy", "-i", image, boot_file, "::EFI/BOOT/BOOTX64.EFI")
    return image


def install_qemu_10(directory: Path) -> None:
    """Writes a `qemu-system-x86_64` into `directory` that runs Debian 13's."""
    assert _QEMU_10_ROOT.exists(), "run scripts/install-dependencies.sh test"
    (directory / "qemu-system-x86_64").write_text(_QEMU_10_SCRIPT)
    (directory / "qemu-system-x86_64").chmod(0o755)


def _close_stream(stream: Any) -> None:
    with contextlib.suppress(ConnectionError):  # QEMU has exited before a buffered command.
        stream.close()


def _find_kernel() -> Path:
    return next(KERNEL_DIRECTORY.glob("boot/vmlinuz-*"))


def get_attach_arguments(cluster: Cluster, volume_name: str, front_end: str,
                         gateway: str = "gateway0", options: Iterable[str] = ()) -> list[str]:
    """Returns the QEMU arguments for the volume as /dev/vda, and for the guest's memory."""
    return shlex.split(cluster.run("volume", "attach-args", volume_name, "--front-end", front_end,
                                   "--gateway", gateway, "--memory", MEMORY_SIZE,
                                   *options).stdout)


class Guest:
    """One QEMU process. Closing it is a power cut for the guest."""

    def __init__(self, directory: Path, initramfs: Path | None,
                 arguments: Iterable[object], command_prefix: Iterable[object] = ()) -> None:
        """Returns once QEMU has started. The guest boots, unless `arguments` has -incoming.

        Without `initramfs`, it boots from its disk.
        """
        boot_arguments = ["-kernel", _find_kernel(), "-initrd", initramfs,
                          "-append", _KERNEL_COMMAND_LINE] if initramfs else []
        self._directory = Path(tempfile.mkdtemp(prefix="guest-", dir=directory))
        self._resources = contextlib.ExitStack()
        with contextlib.ExitStack() as stack:
            listeners = [stack.enter_context(socket.create_server(
                str(self._directory / name), family=socket.AF_UNIX)) for name in ("shell", "qmp")]
            error_file = stack.enter_context((self._directory / "errors").open("wb"))
            self._process = start_child([
                *command_prefix, "qemu-system-x86_64", "-accel", "tcg", "-smp", 2, "-nodefaults",
                "-no-reboot", "-display", "none", *boot_arguments,
                "-serial", f"file:{self._directory}/console",
                "-serial", f"unix:{self._directory}/shell",
                "-qmp", f"unix:{self._directory}/qmp", *arguments], stderr=error_file)
            self.pid = self._process.pid
            self._resources.callback(lambda: print(self.read_errors(), end=""))
            self._resources.callback(self._process.wait)
            self._resources.callback(self._process.kill)
            stack.push(lambda error_type, *_: self.close() if error_type else None)
            self._shell, self._monitor = (self._accept(listener) for listener in listeners)
            self._read_line(self._monitor)
            self.execute("qmp_capabilities")

    def close(self) -> None:
        self._resources.close()

    def wait_for_boot(self) -> None:
        while not self._read_line(self._shell).endswith("ready"):
            pass  # UEFI firmware writes to every serial port.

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
        reply = self.try_execute(command, **arguments)
        assert "return" in reply, f"{command}: {reply}"
        return reply["return"]

    def try_execute(self, command: str, **arguments: object) -> Any:
        """Returns the whole reply, which may be an error."""
        self._monitor.write(json.dumps({"execute": command, "arguments": arguments}).encode())
        self._monitor.flush()
        while "event" in (reply := json.loads(self._read_line(self._monitor))):
            pass
        return reply

    def read_console(self) -> str:
        path = self._directory / "console"
        return path.read_text(errors="replace") if path.exists() else ""

    def read_errors(self) -> str:
        """Returns QEMU's standard error."""
        return (self._directory / "errors").read_text(errors="replace")

    def has_exited(self) -> bool:
        return self._process.poll() is not None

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
        stream = connection.makefile("rwb")
        self._resources.callback(_close_stream, stream)
        return stream

    def _read_line(self, stream: Any) -> str:
        line = b""
        with contextlib.suppress(TimeoutError, ConnectionError):
            line = stream.readline()
        assert line, (f"no answer from QEMU, whose exit code is {self._process.poll()}: "
                      f"{' '.join(self.read_errors().split())[-1000:]}\n"
                      f"{self.read_console()[-4000:]}")
        return line.decode(errors="replace").rstrip("\r\n")
