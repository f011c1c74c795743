"""`status`, `top`, completion, help, and the log lines of slow requests."""

import json
import os
import pty
import re
import subprocess

import pytest

from harness.cluster import BLOCK_SIZE, MIB, NODES
from harness.processes import TIMEOUT_SECONDS, run_command


def get_top_frame(cluster, *arguments):
    return json.loads(cluster.run("top", "--json", "--count=1", *arguments).stdout)


def list_commands(executable, path=()):
    yield path
    page = run_command(executable, *path, "--help").stdout
    for name in re.findall(r"^  ([a-z-]+) ", page.partition("Subcommands:")[2], re.MULTILINE):
        yield from list_commands(executable, (*path, name))


def test_each_command_has_help_and_a_manual_entry_and_rejects_an_unknown_option(executable):
    commands = list(list_commands(executable))
    assert ("volume", "create") in commands
    man_page = run_command(executable, "man-page").stdout.replace("\\-", "-")
    for command in commands:
        assert " ".join(("walbd", *command)) + '"' in man_page
        result = run_command(executable, *command, "--no-such-option", check=False)
        assert (result.returncode, result.stdout) == (2, "")
        assert "--help" in result.stderr
        if command[-1:] in (("list",), ("info",), ("status",), ("top",)):
            assert "--json" in run_command(executable, *command, "--help").stdout


@pytest.mark.sanitize
def test_top_shows_active_volumes_and_a_dead_store(cluster, volume, create_volume):
    create_volume("idle")
    volume.start_writes()

    def get_active_frame():
        frame = get_top_frame(cluster)
        is_active = frame["volumes"] and all(
            store["activity"] and store["activity"]["journal_writes"]["bytes_per_second"] > 0
            for store in frame["stores"])
        return is_active and frame["volumes"][0]["writes"]["requests_per_second"] > 0 and frame

    [active] = cluster.wait_until(get_active_frame, "top shows the load")["volumes"]
    assert (active["name"], active["owner"]) == ("volume0", "gateway0")
    assert active["writes"]["mean_latency_ns"] > 0
    assert active["writes"]["bytes_per_second"] >= BLOCK_SIZE
    assert active["reads"]["requests_per_second"] == 0

    cluster.kill("node2")
    text = cluster.run("top", "--count=2", "--interval=0.1").stdout
    assert len(re.findall(r"^node2 .* no data$", text, re.MULTILINE)) == 2
    assert "\x1b" not in text

    volume.history.stop_loads()
    cluster.wait_until(lambda: not get_top_frame(cluster)["volumes"], "top shows no volume")


def test_status_follows_a_replacement(new_cluster, create_volume):
    cluster = new_cluster
    cluster.configure(nodes=4)
    cluster.start_all()
    volume = create_volume()
    cluster.run("bench", volume.name, "--overwrite", "--prefill", "--warmup=0", "--duration=0.1")
    # A replica that is not scheduled while the prefill wraps the small journals resyncs, which
    # would take minutes at the limited rate.
    volume.wait_until_healthy()
    nodes = [f"node{index}" for index in range(4)]
    cluster.stop("controller0", *nodes)
    for node in nodes:
        with cluster.edit_config(node) as config:
            config["node"]["resync_bytes_per_second"] = "1M"
    with cluster.edit_config("controller0") as config:
        config.setdefault("controller", {})["node_down_timeout_seconds"] = 1
    cluster.start(*nodes)
    cluster.start("controller0")
    volume.wait_until_healthy()
    node = volume.get_info()["replicas"][0]["node"]
    cluster.kill(node)

    def get_repair():
        repair = cluster.get_status()["repair"]
        return repair["total_bytes"] - repair["remaining_bytes"] > 2 * MIB and repair

    repair = cluster.wait_until(get_repair, "the copy has advanced")
    assert (repair["running_count"], repair["waiting_count"]) == (1, 0)
    assert repair["total_bytes"] == volume.size
    assert 0 < repair["bytes_per_second"] < 4 * MIB
    assert repair["remaining_seconds"] >= repair["remaining_bytes"] / (4 * MIB)
    text = cluster.run("status").stdout
    assert re.search(r"Repair: +1 copying, 0 waiting; \d+% of 256 MiB at .*; about .* left", text)
    assert f"past the timeout: 1 (on {node})\n             The controller is replacing" in text


@pytest.mark.root
def test_slow_write_is_logged_by_the_gateway_and_the_stores(new_cluster, disks, create_volume):
    volume = create_volume()
    load = volume.start_writes()
    load.wait_for_writes(MIB)
    new_cluster.wait_until(lambda: volume.get_replica("node0")["state"] == "following",
                           "node0 receives the writes")
    with disks["node0"].pause(), disks["node1"].pause():
        for name, pattern in (
                ("gateway0", r"volume0: write of .* has waited .* entries await a quorum"),
                # The kernel blocks the thread if it submits more I/O to the hung file system.
                ("node0", r"volume0: seq \d+ waits for the device to complete a journal write|"
                          r"store.img: its thread .* waits in the kernel function \w+")):
            new_cluster.wait_until(lambda: re.search(pattern, new_cluster.read_log(name)),
                                   f"{name} logs the slow write")
    load.wait_for_writes(MIB)
    volume.check_promises()


def complete_in_shell(cluster, shell, directory, line):
    """Types `line` and a tab into an interactive shell, and returns the completed line."""
    setup = {"bash": "", "zsh": "autoload -U compinit; compinit -D -u; "}[shell]
    options = {"bash": ["--norc", "--noprofile"], "zsh": ["-f"]}[shell]
    output_path = directory / "line"
    environment = {"PATH": f"{cluster.executable.parent}:{os.environ['PATH']}", "TERM": "xterm",
                   "HOME": str(directory), "WALBD_CONFIG": str(cluster.get_config_path())}
    controller, terminal = pty.openpty()
    with open(controller, "r+b", buffering=0) as keyboard:
        process = subprocess.Popen(["setsid", "--ctty", "--wait", shell, *options, "-i"],
                                   stdin=terminal, stdout=terminal, stderr=terminal,
                                   env=environment, cwd=directory)
        os.close(terminal)
        keyboard.write(f"{setup}source <(walbd completion {shell}); bindkey -e\n".encode())
        # Control-A moves to the start of the line.
        keyboard.write(f"{line}\t\x01>{output_path} echo \nexit\n".encode())
        assert process.wait(TIMEOUT_SECONDS) == 0
    return output_path.read_text().strip()


@pytest.mark.parametrize("shell", ["bash", "zsh"])
def test_shell_completes_commands_options_names_and_paths(cluster, volume, directory, shell):
    (directory / "example.toml").touch()
    for line, expected in (
            ("walbd vol", "walbd volume"),
            ("walbd volume info --js", "walbd volume info --json"),
            ("walbd volume info v", "walbd volume info volume0"),
            ("walbd volume uri volume0 --gateway ", "walbd volume uri volume0 --gateway gateway0"),
            ("walbd top --sort l", "walbd top --sort latency"),
            ("walbd status --config exa", "walbd status --config example.toml")):
        assert complete_in_shell(cluster, shell, directory, line) == expected
    assert cluster.run("complete", "--", "node", "drain", "").stdout.split() == list(NODES)
