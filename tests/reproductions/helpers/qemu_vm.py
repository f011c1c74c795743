"""A QEMU process without a guest OS, whose NBD disk is driven through the monitor."""
import itertools
import json
import re
import shlex
import socket
import subprocess
from fleet import wait_until

vm_numbers = itertools.count()


class Vm:
    def __init__(self, fleet, gateway, disks, *qemu_arguments):
        """`disks` maps each volume name to a list of further options for `volume attach-args`."""
        self.node_names, arguments = {}, []
        for volume, options in disks.items():
            text = fleet.cli(
                "volume",
                "attach-args",
                volume,
                "--front-end",
                "nbd",
                "--gateway",
                gateway,
                *options,
                check=True,
            ).stdout
            self.node_names[volume] = re.search(r"node-name=([^,]+)", text)[1]
            arguments += shlex.split(text)
        monitor_path = f"{fleet.root}/qmp{next(vm_numbers)}"
        self.output_path = monitor_path + ".log"
        self.process = fleet.spawn(
            "qemu-system-x86_64",
            "-nodefaults",
            "-display",
            "none",
            "-m",
            "32",
            "-qmp",
            f"unix:{monitor_path},server=on,wait=off",
            *arguments,
            *qemu_arguments,
            stdout=open(self.output_path, "w"),
            stderr=subprocess.STDOUT,
        )
        connection = socket.socket(socket.AF_UNIX)
        assert wait_until(lambda: connection.connect_ex(monitor_path) == 0, 20, 0.05), open(
            self.output_path
        ).read()
        self.monitor = connection.makefile("rw")
        try:
            self.monitor.readline()
            self.execute_command("qmp_capabilities")
        except (OSError, ValueError):
            raise RuntimeError("QEMU did not start: " + open(self.output_path).read())

    def execute_command(self, command, **arguments):
        self.monitor.write(json.dumps({"execute": command, "arguments": arguments}) + "\n")
        self.monitor.flush()
        while "event" in (reply := json.loads(self.monitor.readline())):
            pass
        return reply["return"]

    def run_qemu_io(self, volume, command):
        return self.execute_command(
            "human-monitor-command",
            **{"command-line": f'qemu-io {self.node_names[volume]} "{command}"'},
        )

    def migrate_to(self, uri):
        self.execute_command("migrate", uri=uri)
        assert wait_until(
            lambda: self.execute_command("query-migrate").get("status") == "completed", 30, 0.1
        )

    def stop_process(self):
        self.process.terminate()
        self.process.wait(20)
