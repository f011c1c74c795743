"""A real QEMU process whose virtio-blk driver is the script, through QEMU's qtest socket.

The driver's whole state is in guest memory, so it survives a migration.
`--qemu 7` (default) runs the installed QEMU 7.2, and `--qemu 10` the unpacked QEMU 10.0.
"""
import glob
import json
import os
import select
import shlex
import shutil
import socket
import struct
import subprocess
import sys
import tempfile
import time
import traceback

from harness import BLOCK, Cluster, note, wait_for

IS_CONTROL = "--control" in sys.argv
QEMU_10_ROOT = "/var/cache/walbd-qemu-10/usr"
TYPE_READ, TYPE_WRITE, TYPE_FLUSH = 0, 1, 4
FIRST_PCI_SLOT = 8


def get_option(name, default):
    return sys.argv[sys.argv.index(name) + 1] if name in sys.argv else default


def run_main(main):
    """Exits 1 if `main` returns a description of the bug, 0 if it returns None, and 2 if it
    raises."""
    try:
        violation = main()
    except BaseException:
        traceback.print_exc()
        print("SET-UP FAILURE", flush=True)
        os._exit(2)
    print(f"BUG: {violation}" if violation else "OK: the promise holds", flush=True)
    os._exit(1 if violation else 0)


class VmCluster(Cluster):
    def __init__(self, gateways=2, qemu_version="7", **options):
        super().__init__("--gateways", gateways, **options)
        if "--confined" in sys.argv:
            self.confine_gateways([f"gateway{index}" for index in range(gateways)])
        self.qemu_version = get_option("--qemu", qemu_version)
        self.cached_arguments = {}

    def confine_gateways(self, names):
        configurations = {name: open(self.path(name, "walbd.toml")).read() for name in names}
        for name in names:
            shutil.rmtree(self.path(name))
        for path in glob.glob(self.path("**", "certificates.txt"), recursive=True):
            os.unlink(path)
        for name, text in configurations.items():
            self.cli(
                "cluster",
                "issue",
                "gateway",
                f"{name}=127.0.0.1",
                "--dir",
                self.dir,
                "--offline",
                check=True,
            )
            open(self.path(name, "walbd.toml"), "w").write(text)

    def get_disk_arguments(self, volume, gateway, front_end, *options):
        key = (volume, gateway, front_end, options)
        if key not in self.cached_arguments:
            self.cached_arguments[key] = shlex.split(
                self.cli(
                    "volume",
                    "attach-args",
                    volume,
                    "--gateway",
                    gateway,
                    "--front-end",
                    front_end,
                    *options,
                    "--qemu-version",
                    "10.0" if self.qemu_version == "10" else "7.2",
                    check=True,
                ).stdout
            )
        return list(self.cached_arguments[key])

    def run_command(self, *argv, check=True):
        result = self.cli(*argv)
        note(
            "walbd",
            *argv,
            "-> exit code",
            result.returncode,
            "|",
            " ".join(result.text.split())[:420],
        )
        if check and result.returncode:
            raise RuntimeError(result.text)
        return result

    def print_attachment(self, volume):
        for line in self.cli("volume", "info", volume).text.splitlines():
            if line.startswith(
                ("Attach", "Waiting", "Handover", "Destination", "Grant", "Settings")
            ):
                note("   ", line[:330])

    def spawn_qemu(self, arguments, log):
        if self.qemu_version != "10":
            return self.spawn("qemu-system-x86_64", *arguments, log=log, stdin=subprocess.DEVNULL)
        libraries = QEMU_10_ROOT + "/lib/x86_64-linux-gnu"
        return self.spawn(
            "qemu-system-x86_64",
            "--library-path",
            libraries,
            QEMU_10_ROOT + "/bin/qemu-system-x86_64",
            "-L",
            QEMU_10_ROOT + "/share/qemu",
            "-L",
            QEMU_10_ROOT + "/share/seabios",
            *arguments,
            log=log,
            stdin=subprocess.DEVNULL,
            executable=libraries + "/ld-linux-x86-64.so.2",
            env=dict(os.environ, QEMU_MODULE_DIR=libraries + "/qemu"),
        )


class Qemu:
    """A QEMU process with a QMP monitor and one more socket, `self.channel`."""

    def __init__(self, cluster, make_arguments, memory, is_incoming):
        self.cluster, self.directory = cluster, tempfile.mkdtemp(prefix="vm", dir=cluster.root)
        self.uri = f"unix:{self.directory}/migration"
        listeners = [
            socket.create_server(f"{self.directory}/{name}", family=socket.AF_UNIX)
            for name in ("qmp", "channel")
        ]
        self.process = cluster.spawn_qemu(
            [
                "-accel",
                "tcg,tb-size=64",
                "-nodefaults",
                "-display",
                "none",
                "-m",
                memory,
                "-object",
                f"memory-backend-memfd,id=memory,size={memory.split(',')[0]},share=on",
                "-machine",
                "memory-backend=memory",
                "-qmp",
                f"unix:{self.directory}/qmp",
                *make_arguments(self.directory),
                *(["-incoming", "defer"] if is_incoming else []),
            ],
            self.directory + "/log",
        )
        streams = []
        for listener in listeners:
            wait_for(
                lambda: select.select([listener], [], [], 0)[0] or self.process.poll() is not None,
                90,
                0.005,
            )
            if not select.select([listener], [], [], 0)[0]:
                raise RuntimeError(
                    f"QEMU did not start, exit code {self.process.poll()}:"
                    f" {self.read_log()[-1200:]}"
                )
            connection = listener.accept()[0]
            connection.settimeout(60)
            streams.append(connection.makefile("rw"))
            connection.close()
            listener.close()
        self.monitor, self.channel = streams
        self.read_line(self.monitor)
        self.execute("qmp_capabilities")

    def read_log(self):
        return open(self.directory + "/log").read()

    def read_line(self, stream):
        try:
            line = stream.readline()
        except ConnectionError:
            line = ""
        if not line:
            time.sleep(0.3)
            raise RuntimeError(f"QEMU exited with {self.process.poll()}: {self.read_log()[-1200:]}")
        return line

    def try_execute(self, command, **arguments):
        print(
            json.dumps({"execute": command, "arguments": arguments}), file=self.monitor, flush=True
        )
        while "event" in (reply := json.loads(self.read_line(self.monitor))):
            pass
        return reply

    def execute(self, command, **arguments):
        reply = self.try_execute(command, **arguments)
        if "error" in reply:
            raise RuntimeError(f"{command}: {reply}")
        return reply["return"]

    def kill(self):
        self.process.kill()
        self.process.wait()

    def quit(self):
        self.process.terminate()
        self.process.wait(30)

    def set_bandwidth(self, bytes_per_second):
        self.execute("migrate-set-parameters", **{"max-bandwidth": bytes_per_second})

    def start_migration(self, destination, bytes_per_second=1 << 40):
        destination.execute("migrate-incoming", uri=destination.uri)
        self.set_bandwidth(bytes_per_second)
        self.execute("migrate", uri=destination.uri)

    def wait_for_migration(self, expected="completed"):
        def has_status():
            state = self.execute("query-migrate")
            if state.get("status") == "failed" != expected:
                raise RuntimeError(f"the migration failed: {state}")
            return state.get("status") == expected

        if not wait_for(has_status, 90, 0.01):
            raise RuntimeError(f"the migration did not reach the status {expected}")

    def migrate_to(self, destination):
        self.start_migration(destination)
        self.wait_for_migration()
        destination.wait_for_migration()

    def save_to(self, path):
        self.set_bandwidth(1 << 40)
        self.execute("migrate", uri=f"exec:cat >{path}")
        self.wait_for_migration()

    def restore_from(self, path):
        self.execute("migrate-incoming", uri=f"exec:cat {path}")
        self.wait_for_migration()


class Vm(Qemu):
    def __init__(
        self,
        cluster,
        volumes,
        gateway="gateway0",
        front_end="vhost-user",
        is_incoming=False,
        arguments=(),
        disk_options=(),
        memory="128M",
    ):
        def make_arguments(directory):
            open(directory + "/firmware", "wb").write(
                bytes(0xFFF0) + b"\xf4\xeb\xfd".ljust(16, b"\0")
            )
            words = [
                "-bios",
                directory + "/firmware",
                "-qtest",
                f"unix:{directory}/channel",
                "-qtest-log",
                "none",
            ]
            for index, volume in enumerate(volumes):
                words += cluster.get_disk_arguments(volume, gateway, front_end, *disk_options)
                words[-1] += f",addr={FIRST_PCI_SLOT + index:#x}"
            if volumes:
                words += cluster.get_disk_arguments(volumes[0], gateway, front_end, "--vmstate")
            return [*words, *arguments]

        super().__init__(cluster, make_arguments, memory, is_incoming)
        self.disks = [Disk(self, index) for index in range(len(volumes))]
        self.disk = self.disks[0] if volumes else None
        for disk in [] if is_incoming else self.disks:
            disk.start_driver()

    def call_qtest(self, *words):
        print(*words, file=self.channel, flush=True)
        status, *values = self.read_line(self.channel).split()
        assert status == "OK", (words, values)
        return values[0] if values else "0"

    def read_value(self, *words):
        return int(self.call_qtest(*words), 16)

    def read_memory(self, address, size):
        return bytes.fromhex(self.call_qtest("read", address, size)[2:])

    def write_memory(self, address, data):
        self.call_qtest("write", address, len(data), "0x" + data.hex())

    def plug_disk(self, volume, gateway, front_end, adds_backend=True):
        """Adds the disk of `volume attach-args` to the running VM, and starts its driver."""
        _, backend, _, device = self.cluster.get_disk_arguments(volume, gateway, front_end)
        commands = [f"device_add {device},addr={FIRST_PCI_SLOT + len(self.disks):#x}"]
        if adds_backend:
            commands.insert(
                0, f"drive_add -n 0 {backend}" if front_end == "nbd" else f"chardev-add {backend}"
            )
        for command in commands:
            if output := self.execute("human-monitor-command", **{"command-line": command}):
                raise RuntimeError(output)
        self.disks.append(Disk(self, len(self.disks)))
        self.disks[-1].start_driver()
        return self.disks[-1]


class Disk:
    """A legacy virtio-blk driver with one queue and indirect descriptors."""

    def __init__(self, vm, index):
        self.vm, self.slot, self.port = vm, FIRST_PCI_SLOT + index, 0xC000 + 0x100 * index
        self.ring_address = 0x100000 + 0x1000000 * index
        self.queue_size = None

    def start_driver(self):
        for register, value in [(0x10, self.port), (0x04, 5)]:
            self.vm.call_qtest("outl", 0xCF8, 1 << 31 | self.slot << 11 | register)
            self.vm.call_qtest("outl", 0xCFC, value)
        self.reset_device()
        self.vm.call_qtest("memset", self.ring_address, 0x10000, 0)
        self.vm.call_qtest("outb", self.port + 18, 3)
        self.vm.call_qtest("outl", self.port + 4, 1 << 28)
        self.vm.call_qtest("outl", self.port + 8, self.ring_address // 4096)
        self.vm.call_qtest("outb", self.port + 18, 7)

    def reset_device(self):
        self.vm.call_qtest("outb", self.port + 18, 0)

    def eject_device(self, device_id):
        self.vm.execute("device_del", id=device_id)
        self.vm.call_qtest("outl", 0xAE08, 1 << self.slot)
        assert wait_for(
            lambda: all(
                child["name"] != device_id
                for child in self.vm.execute("qom-list", path="/machine/peripheral")
            ),
            10,
            0.02,
        )

    def get_capacity(self):
        return self.vm.read_value("inl", self.port + 20) * 512

    def get_ring_addresses(self):
        self.queue_size = self.queue_size or self.vm.read_value("inw", self.port + 12)
        available_address = self.ring_address + 16 * self.queue_size
        return (
            available_address,
            (available_address + 6 + 2 * self.queue_size + 4095) // 4096 * 4096,
        )

    def get_request_address(self, head):
        return self.ring_address + 0x10000 + 2 * BLOCK * head

    def submit_request(self, request_type, block, data=b"", head=None, size=BLOCK):
        """Returns the request's descriptor index. A read leaves its buffer to the device."""
        available_address = self.get_ring_addresses()[0]
        index = self.vm.read_value("readw", available_address + 2)
        head = index % self.queue_size if head is None else head
        address = self.get_request_address(head)
        self.vm.write_memory(
            address,
            struct.pack("IIQB15x", request_type, 0, block * 8, 0xFF)
            + struct.pack(
                3 * "QIHH",
                address,
                16,
                1,
                2 if request_type == TYPE_FLUSH else 1,
                address + BLOCK,
                size,
                3 if request_type == TYPE_READ else 1,
                2,
                address + 16,
                1,
                2,
                0,
            ),
        )
        self.vm.write_memory(
            self.ring_address + 16 * head, struct.pack("QIHH", address + 32, 48, 4, 0)
        )
        if data:
            self.vm.write_memory(address + BLOCK, data)
        self.vm.call_qtest("writew", available_address + 4 + 2 * (index % self.queue_size), head)
        self.vm.call_qtest("writew", available_address + 2, (index + 1) & 0xFFFF)
        self.vm.call_qtest("outw", self.port + 16, 0)
        return head

    def submit_write(self, block, character, head=None):
        return self.submit_request(TYPE_WRITE, block, character.encode() * BLOCK, head)

    def submit_read(self, block, head=None):
        return self.submit_request(TYPE_READ, block, head=head)

    def get_status(self, head):
        return self.vm.read_value("readb", self.get_request_address(head) + 16)

    def get_buffer(self, head):
        return self.vm.read_memory(self.get_request_address(head) + BLOCK, BLOCK)

    def wait_for_status(self, head, timeout=20):
        """Returns the virtio status (0 is OK, 1 is IOERR), or None if the request is still
        waiting."""
        return (
            self.get_status(head)
            if wait_for(lambda: self.get_status(head) != 0xFF, timeout, 0.002)
            else None
        )

    def write_block(self, block, character, head=None):
        status = self.wait_for_status(self.submit_write(block, character, head))
        assert status == 0, f"the write of block {block} has status {status}"

    def read_block(self, block, head=None):
        head = self.submit_read(block, head)
        status = self.wait_for_status(head)
        assert status == 0, f"the read of block {block} has status {status}"
        return chr(self.get_buffer(head)[0])
