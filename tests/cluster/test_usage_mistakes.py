"""Common mistakes on the command line get a prompt and specific answer."""

import json
import subprocess

import pytest

from harness.cluster import BLOCK_SIZE
from harness.processes import run_command


def list_volume_names(cluster):
    return [volume["name"] for volume in json.loads(cluster.run("volume", "list", "--json").stdout)]


@pytest.mark.parametrize("arguments, expected_message", [
    ("stauts", "unexpected argument 'stauts'; did you mean 'status'?"),
    ("volume craete vm1", "unexpected argument 'craete'; did you mean 'create'?"),
    ("volume list --jsno", "did you mean '--json'?"),
    ("volume info first second", "unexpected argument 'second'\n"),
    ("volume set vm1", "--writable is required"),
    ("volume attach-args vm1 --memory 4096", "add a unit"),
])
def test_usage_error_names_its_cause(executable, arguments, expected_message):
    result = run_command(executable, *arguments.split(), check=False)
    assert (result.returncode, result.stdout) == (2, "")
    assert expected_message in result.stderr


def test_help_is_also_a_word(executable):
    assert (run_command(executable, "help", "volume", "set").stdout ==
            run_command(executable, "volume", "set", "--help").stdout)


def test_delete_checks_every_name_before_it_deletes_any(cluster):
    cluster.run("volume", "create", "vm", "--count=3", "--size=1M")
    result = cluster.run("volume", "delete", "vm-0", "vm-9", "--yes", check=False)
    assert result.returncode == 1 and "vm-9 does not exist" in result.stderr
    assert list_volume_names(cluster) == ["vm-0", "vm-1", "vm-2"]

    cluster.run("volume", "handover", "start", "vm-1", "--to=gateway0")
    result = cluster.run("volume", "delete", "vm-2", "vm-1", "vm-0", "vm-2", "--yes", "--json",
                         check=False)
    assert result.returncode == 1 and "1 of 3 volumes were not deleted" in result.stderr
    assert [volume["name"] for volume in json.loads(result.stdout)] == ["vm-0", "vm-2"]
    assert list_volume_names(cluster) == ["vm-1"]


def test_output_that_cannot_be_written_is_an_error(executable):
    with open("/dev/full", "wb") as full_device:
        result = subprocess.run([executable, "man-page"], stdout=full_device,
                                stderr=subprocess.PIPE, text=True)
    assert result.returncode == 1 and "No space left on device" in result.stderr


def test_import_refuses_a_qcow2_file_unless_it_is_declared_raw(cluster, directory):
    image = directory / "disk.qcow2"
    run_command("qemu-img", "create", "-f", "qcow2", image, "1G")
    result = cluster.run("volume", "import", "db", image, check=False)
    assert result.returncode == 1 and "qcow2 file, not a raw image" in result.stderr
    assert list_volume_names(cluster) == []

    imported = json.loads(cluster.run("volume", "import", "db", image, "--raw", "--json").stdout)
    assert 0 <= imported["size_bytes"] - image.stat().st_size < BLOCK_SIZE
    assert not imported["settings"]["importing"]


def test_commands_name_the_stopped_process_or_the_wrong_role(cluster, directory):
    cluster.run("volume", "create", "vm", "--size=1M")
    result = cluster.run("volume", "create", "other", "--size=1M", "--config",
                         cluster.get_config_path("gateway0"), check=False)
    assert result.returncode == 1 and "has the role 'gateway'" in result.stderr

    cluster.stop("gateway0", "node0", "node1")
    assert "gateway 'gateway0' is not running" in cluster.run("volume", "uri", "vm").stderr
    result = cluster.run("volume", "verify", "vm", check=False)
    assert result.returncode == 1 and "cannot verify volume vm" in result.stderr
    command = [cluster.executable, "--config", cluster.get_config_path(), "volume", "export", "vm",
               directory / "vm.raw"]
    with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as export:
        first_line = export.stderr.readline()
        cluster.start("node0")
        assert "Exported" in export.stderr.read()
    assert "waiting for volume vm: it has no quorum" in first_line and export.returncode == 0
