"""Common mistakes on the command line get a prompt and specific answer."""

import json
import shlex
import socket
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
    ("volume delete vm1 --yes --config ''", "--config: must not be empty"),
    ("volume delete '[vm1,vm2]' --yes", "must not be enclosed in brackets"),
    ("volume delete '[volume]' --yes", "must not be enclosed in brackets"),
    ("volume delete --yes '[vm1]'", "must not be enclosed in brackets"),
    ("volume delete -c '[a]' '[vm1]'", "[vm1]: must not be enclosed in brackets"),
    ("volume delete -c -c '[vm1]'", "must not be enclosed in brackets"),
    ("volume delete -- -c '[vm1]'", "must not be enclosed in brackets"),
    ("catalog rebuild '[]'", "must not be enclosed in brackets"),
    ("-c first.toml bench vm1 --overwrite -c second.toml", "--config: names two files"),
    ("-c first.toml volume delete vm1 --yes -c second.toml", "--config: names two files"),
    ("volume info 'a b'", "invalid volume name"),
    ("volume create vm1 --size 100", "multiple of 4 KiB"),
    ("volume set vm1 --bandwidth 100", "below the minimum"),
    ("volume export vm1 /dev/stdout --json", "cannot share stdout"),
    ("node maintenance start node0 --duration 25h", "86400"),
    ("catalog rebiuld", "did you mean 'rebuild'?"),
    ("top --interval nan", "nan is not a number"),
    ("bench", "no target"),
    ("bench --overwrite --uri vm1", "URI 'vm1' is neither"),
    ("bench --overwrite --uri nbd://127.0.0.1:port/vm1", "127.0.0.1:port"),
    ("bench --craete=1", "did you mean '--create'?"),
    ("bench --create 1 --block-size 100", "--block-size 100"),
    ("cluster init --dir unused --etcd '[::1]:1,[::1]'", "names 2 members"),
    ("cluster issue --dir unused node node0", "needs at least one --store"),
])
def test_usage_error_names_its_cause(executable, arguments, expected_message):
    result = run_command(executable, *shlex.split(arguments), check=False)
    assert (result.returncode, result.stdout) == (2, "")
    assert expected_message in result.stderr


@pytest.mark.parametrize("arguments", [
    "volume delete vm1 --yes --config [a]",
    "-c [a] volume delete vm1 --yes",
])
def test_option_value_may_be_enclosed_in_brackets(executable, arguments):
    result = run_command(executable, *arguments.split(), check=False)
    assert result.returncode == 1
    assert "[a]" in result.stderr and "No such file" in result.stderr


def test_etcd_member_may_be_an_ipv6_address(executable, directory):
    run_command(executable, "cluster", "init", "--dir", directory / "fleet", "--etcd", "[::1]")
    assert "https://[::1]:2379" in (directory / "fleet" / "walbd.toml").read_text()


def test_busy_port_is_named(cluster, directory):
    port = int(cluster.read_config()["cluster"]["etcd_endpoints"][0].rpartition(":")[2])
    expected_message = f"cannot listen on '127.0.0.1:{port}': Address already in use\n"
    result = run_command(cluster.executable, "dev", "up", "--dir", directory / "second",
                         "--journal-size=4M", "--base-port", port, check=False)
    assert result.stderr == f"walbd: {expected_message}"
    cluster.stop("etcd0")
    with socket.create_server(("127.0.0.1", port)):
        assert cluster.run_dev("up", check=False).stderr == f"walbd: etcd0 {expected_message}"
    cluster.start("etcd0")


def test_leading_zero_is_decimal_and_export_prints_json(cluster, directory):
    created = cluster.run("volume", "create", "vm", "--size=1M", "--iops=0100", "--json").stdout
    assert json.loads(created)["settings"]["iops"] == 100
    assert cluster.run("volume", "export", "vm", directory / "vm.raw", "--json").stdout == created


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
