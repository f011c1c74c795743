"""What a program may expect of every command: JSON results, error codes and exit statuses."""

import json
import re
import shlex
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness.cluster import BLOCK_SIZE
from harness.processes import run_command, start_child
from harness.volume import connect


def run_json(cluster, *arguments):
    return json.loads(cluster.run(*arguments, "--json").stdout)


def get_failure(cluster, *arguments):
    """Returns the exit status and the error code."""
    result = cluster.run(*arguments, "--json", check=False)
    error = json.loads(result.stderr.splitlines()[-1])["error"]
    assert error["message"]
    return result.returncode, error["code"]


def test_every_command_takes_json(executable):
    page = run_command(executable, "man-page").stdout.replace("\\&", "").replace("\\-", "-")
    sections = dict(re.findall(r'\.SS "([^"]*)"\n(.*?)(?=\n\.S[SH] )', page, re.DOTALL))
    commands = [name for name in sections
                if not any(other.startswith(name + " ") for other in sections)]
    assert len(commands) > 50
    assert [name for name in commands if "--json" not in sections[name]] == []


@pytest.mark.cluster_options(store_size="1G")
def test_each_cause_of_a_failure_has_its_own_status(cluster):
    cluster.run("volume", "create", "vm1", "--size", "8M")
    cluster.run("attachment", "create", "vm1", "holder", "--gateway", "gateway0")
    failures = {
        ("volume", "create", "vm2"): (2, "usage"),
        ("volume", "resize", "vm1", "--size", "4M"): (3, "invalid_argument"),
        ("volume", "info", "vm2"): (4, "not_found"),
        ("volume", "create", "vm1", "--size", "8M"): (5, "already_exists"),
        ("volume", "delete", "vm1", "--yes"): (6, "conflict"),
        ("volume", "create", "vm2", "--size", "1T"): (9, "no_space"),
        ("volume", "verify", "vm2"): (1, "not_found"),
    }
    for arguments, expected in failures.items():
        assert get_failure(cluster, *arguments) == expected
        assert cluster.run(*arguments, check=False).returncode == (2 if expected[0] == 2 else 1)
    cluster.kill("etcd0")
    assert get_failure(cluster, "volume", "info", "vm1") == (7, "unavailable")
    assert get_failure(cluster, "status", "--check") == (1, "unavailable")


def test_stdout_has_only_the_json_result(cluster, directory):
    cluster.run("volume", "create", "vm1", "--size", "8M")
    assert run_json(cluster, "volume", "uri", "vm1") == {
        "uri": cluster.run("volume", "uri", "vm1").stdout.strip()}
    command = ("volume", "attach-args", "vm1", "--memory", "1G")
    disk = run_json(cluster, *command)
    assert disk["qemu_arguments"] == shlex.split(cluster.run(*command).stdout)
    assert disk["libvirt_xml"] == cluster.run(*command, "--format", "libvirt").stdout
    assert run_json(cluster, "catalog", "backup", directory / "backup")["volume_count"] == 1
    assert run_json(cluster, "catalog", "restore", directory / "backup") == []
    assert "create volume vm1" in run_json(cluster, "cluster", "audit")[0]
    assert run_json(cluster, "cluster", "issue", "admin", "alice", "--dir", cluster.directory) == {
        "directories": [str(cluster.directory / "alice")]}
    assert run_json(cluster, "dev", "up", "--dir", cluster.directory) == {
        "config": str(cluster.get_config_path())}
    result = cluster.run_dev("start", "node0", "--json")
    assert json.loads(result.stdout) == {} and "already running" in result.stderr


def test_creations_and_deletions_can_be_repeated(cluster):
    creation = ("volume", "create", "vm1", "--size=8M", "--if-not-exists")
    assert run_json(cluster, *creation) == run_json(cluster, *creation)
    assert get_failure(cluster, *creation, "--iops=5") == (5, "already_exists")
    creation = ("snapshot", "create", "vm1", "first", "--if-not-exists")
    assert run_json(cluster, *creation) == run_json(cluster, *creation)
    for _ in range(2):
        cluster.run("snapshot", "delete", "vm1", "first", "--yes", "--if-exists")
    deletion = ("volume", "delete", "vm1", "--yes", "--if-exists")
    assert [len(run_json(cluster, *deletion)) for _ in range(2)] == [1, 0]


def test_interrupted_snapshot_is_finished_by_a_repetition(cluster, volume, executable, directory):
    def list_snapshots():
        return run_json(cluster, "snapshot", "list", volume.name)

    creation = ("snapshot", "create", volume.name, "first", "--if-not-exists")
    with connect(volume.get_uri()) as handle:
        handle.pwrite(b"a" * BLOCK_SIZE, 0)
        cluster.pause("gateway0")  # It cannot append the marker.
        command = start_child([executable, "--config", cluster.get_config_path(), *creation])
        interrupted, = cluster.wait_until(list_snapshots, "the snapshot is recorded", 0.01)
        command.kill()
        command.wait()
        cluster.resume("gateway0")
        assert run_json(cluster, *creation)["id"] == interrupted["id"]
        handle.pwrite(b"b" * BLOCK_SIZE, 0)
    assert [snapshot["creating"] for snapshot in list_snapshots()] == [False]
    cluster.run("volume", "export", volume.name, directory / "image", "--snapshot=first")
    assert (directory / "image").read_bytes()[:BLOCK_SIZE] == b"a" * BLOCK_SIZE


@pytest.mark.cluster_options(nodes=6, store_size="1G")
def test_nine_simultaneous_creations_succeed_where_ten_fit(cluster):
    def create(index):
        return cluster.run("volume", "create", f"vm{index}", "--size=160M", check=False)

    with ThreadPoolExecutor(9) as executor:
        assert [result.stderr for result in executor.map(create, range(9))] == [""] * 9
    create(9)
    assert "the cluster is full" in create(10).stderr
