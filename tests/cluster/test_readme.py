"""The commands of the README work as they are printed."""

import json
import os
import signal
from pathlib import Path

import pytest

from harness.processes import DetachedProcess, run_command

README = Path(__file__).parents[2] / "README.md"


def find_command(prefix):
    (command,) = (line for line in README.read_text().splitlines() if line.startswith(prefix))
    return command


@pytest.mark.cluster_options(store_size="1T")
def test_pipeline_starts_a_vm_that_has_the_volume_until_it_exits(cluster, directory):
    def run_shell(command):
        run_command("env", "-C", directory, f"WALBD_CONFIG={cluster.get_config_path()}",
                    f"PATH={cluster.executable.parent}:{os.environ['PATH']}",
                    "bash", "-o", "pipefail", "-c", command)

    def get_attachment():
        return json.loads(cluster.run("volume", "info", "vm1", "--json").stdout)["attachment"]

    (directory / "INSTALLER.iso").write_bytes(bytes(2048))
    run_shell(find_command("walbd volume create"))
    pipeline = find_command("walbd volume attach-args").replace("-accel kvm", "-accel tcg")
    run_shell(f"{pipeline} -display none -daemonize -pidfile qemu.pid")
    qemu_pid = int((directory / "qemu.pid").read_text())
    qemu = DetachedProcess(qemu_pid)
    try:
        attachment = cluster.wait_until(get_attachment, "the firmware has used the disk")
        assert attachment == {"gateway": "gateway0", "process_id": qemu_pid, "connected": True}
    finally:
        qemu.send_signal(signal.SIGKILL)
    cluster.wait_until(lambda: get_attachment() is None, "the attachment ends")
    cluster.run("volume", "delete", "vm1", "--yes")
