"""A private cluster that is deployed as docs/deployment.md says, and a verifying NBD client.

Importing this module re-executes the script in new network and mount namespaces (needs root).
$WALBD names the executable. Each process runs from its own copy of its issued directory.
"""
import json
import os
import random
import re
import shutil
import signal
import struct
import subprocess
import sys
import tempfile
import threading
import time
import traceback

import namespaces
import nbd

NBD_HOST = "192.0.2.10"  # A non-loopback address of the private namespace's own lo interface.
subprocess.run(["ip", "address", "add", NBD_HOST + "/32", "dev", "lo"], check=True)

WALBD = os.path.abspath(os.environ.get("WALBD", "build/walbd"))
IS_CONTROL = "--control" in sys.argv
BLOCK_SIZE, MIB, GIB = 4096, 1 << 20, 1 << 30
START_TIME = time.monotonic()
failures = []


def log(*words):
    print(f"[{time.monotonic() - START_TIME:6.1f}]", *words, flush=True)


def expect(condition, description):
    log("pass:" if condition else "FAIL:", description)
    if not condition:
        failures.append(description)
    return bool(condition)


def run_test(function):
    """Exits 1 if an expectation failed, 2 after an exception, and 0 otherwise."""
    try:
        function()
    except BaseException:
        traceback.print_exc()
        sys.stdout.flush()
        os._exit(2)
    print("FAIL" if failures else "PASS", flush=True)
    os._exit(1 if failures else 0)


def run_command(*argv, timeout=120, check=False, **options):
    argv = [str(argument) for argument in argv]
    try:
        result = subprocess.run(
            argv, capture_output=True, text=True, errors="replace", timeout=timeout, **options
        )
    except subprocess.TimeoutExpired:
        result = subprocess.CompletedProcess(argv, 124, "", f"no exit within {timeout} s")
    result.text = (result.stdout + result.stderr).strip()
    if check and result.returncode:
        raise RuntimeError(f"{argv}: {result.text}")
    return result


def print_result(result, limit=1500):
    command = " ".join(result.args[3:] if result.args[1:2] == ["--config"] else result.args[1:])
    log(
        f"$ {command[:200]} -> exit {result.returncode}\n"
        + "\n".join("      " + line for line in result.text[:limit].splitlines() if line.strip())
    )
    return result


def wait_until(predicate, timeout, interval=0.3):
    """Returns the seconds until the predicate held, or None."""
    start_time = time.monotonic()
    while time.monotonic() - start_time < timeout:
        if predicate():
            return max(round(time.monotonic() - start_time, 1), 0.1)
        time.sleep(interval)
    return None


def call_with_timeout(timeout, function):
    """Returns the function's result, its exception, or None if it is still running."""
    results = [None]

    def call():
        try:
            results[0] = function()
        except Exception as error:
            results[0] = error

    thread = threading.Thread(target=call, daemon=True)
    thread.start()
    thread.join(timeout)
    return results[0]


class Fleet:
    def __init__(
        self,
        node_count=3,
        etcd_count=1,
        controller_count=1,
        gateways=("host0",),
        journal="32M",
        store="2G",
        controller_settings="",
        node_settings="",
        gateway_settings="",
        cluster_settings="",
        gateway_options=(),
        node_options=(),
        executable=WALBD,
        memory="3G",
    ):
        self.root = tempfile.mkdtemp(
            prefix="f", dir=os.environ.get("WALBD_SCRATCH", tempfile.gettempdir())
        )
        run_command("mount", "-t", "tmpfs", "-o", f"size={memory}", "tmpfs", self.root, check=True)
        self.directory, self.processes, self.children = self.root + "/fleet", {}, []
        self.executable, self.node_options, self.roles = executable, node_options, {}
        self.etcd_members = [f"etcd{index}" for index in range(etcd_count)]
        self.etcd_addresses = [f"127.0.0.1:{2379 + 10 * index}" for index in range(etcd_count)]
        self.controllers = [f"controller{index}" for index in range(controller_count)]
        self.nodes = [f"node{index}" for index in range(node_count)]
        self.gateway_specs, self.gateways = list(gateways), [
            spec.split("=")[0] for spec in gateways
        ]
        self.journal, self.store, self.gateway_options = journal, store, gateway_options
        self.settings = {
            "controller": controller_settings,
            "node": node_settings,
            "gateway": "threads = 2\n" + gateway_settings,
            "cluster": cluster_settings,
        }

    def __enter__(self):
        try:
            self.initialize(self.directory)
            self.issue_all(self.directory)
            for name in self.roles:
                self.install(name)
            self.start(*self.roles)
            if not wait_until(self.is_everything_up, 60):
                raise RuntimeError("the cluster did not start: " + self.cli("status").text)
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *_):
        for process in [*self.processes.values(), *self.children]:
            process.kill()
        for process in [*self.processes.values(), *self.children]:
            process.wait()
        run_command("umount", "-l", self.root)
        shutil.rmtree(self.root, ignore_errors=True)

    def initialize(self, directory):
        run_command(
            self.executable,
            "cluster",
            "init",
            "--dir",
            directory,
            "--etcd",
            ",".join(self.etcd_addresses),
            check=True,
        )
        self.roles.update({name: "etcd" for name in self.etcd_members})

    def issue(self, role, spec, *options, directory=None, check=True):
        name = spec.split("=")[0]
        os.makedirs(self.get_path(name), mode=0o700, exist_ok=True)
        if role == "node":
            spec = f"{name}=127.0.0.1:{7400 + 10 * int(name[4:])}"
            options += (
                "--store",
                self.get_path(name, "store0.img"),
                "--store-size",
                self.store,
                "--journal-size",
                self.journal,
            )
        if role == "gateway" and "--socket" not in options:
            options += (
                "--socket",
                self.get_path(name, "nbd.sock"),
                "--vhost-user-directory",
                self.get_path(name, "v"),
            )
        if role not in ("admin", "nbd-client"):
            self.roles[name] = role
        return run_command(
            self.executable,
            "cluster",
            "issue",
            role,
            spec,
            *options,
            "--dir",
            directory or self.directory,
            check=check,
        )

    def issue_all(self, directory):
        for name in self.controllers:
            self.issue("controller", name, directory=directory)
        for name in self.nodes:
            self.issue("node", name, directory=directory)
        for spec in self.gateway_specs:
            self.issue("gateway", spec, *self.gateway_options, directory=directory)

    def get_path(self, name, *parts):
        """Returns a path on the machine of the process `name`."""
        return os.path.join(self.root, "m", name, *parts)

    def install(self, name, *file_names, directory=None):
        """Copies the given files, or the whole issued directory, to the machine of `name`."""
        source = os.path.join(directory or self.directory, name)
        for file_name in file_names:
            shutil.copy(os.path.join(source, file_name), self.get_path(name, file_name))
        if file_names:
            return
        shutil.copytree(source, self.get_path(name), dirs_exist_ok=True)
        path = self.get_path(name, "walbd.toml")
        if os.path.exists(path):
            text = open(path).read()
            for section, settings in self.settings.items():
                text = text.replace(f"[{section}]\n", f"[{section}]\n{settings}\n")
            open(path, "w").write(text)

    def start(self, *names, **options):
        for name in names:
            role = self.roles[name]
            argv = (
                ["etcd", "--config-file", "etcd.yml"]
                if role == "etcd"
                else [
                    self.executable,
                    role,
                    "--config",
                    self.get_path(name, "walbd.toml"),
                    *(self.node_options if role == "node" else ()),
                ]
            )
            self.processes[name] = subprocess.Popen(
                argv,
                cwd=self.get_path(name),
                stdout=open(self.get_path(name, "log"), "a"),
                stderr=subprocess.STDOUT,
                env={**os.environ, "GOMAXPROCS": "2"},
                **options,
            )

    def stop(self, *names, signal_number=signal.SIGTERM):
        for name in names:
            self.processes[name].send_signal(signal_number)
        for name in names:
            try:
                self.processes[name].wait(30)
            except subprocess.TimeoutExpired:
                log(f"{name} did not exit within 30 s; sending SIGKILL")
                self.processes[name].kill()
                self.processes[name].wait()

    def kill(self, *names):
        self.stop(*names, signal_number=signal.SIGKILL)
        time.sleep(0.3)

    def restart(self, *names):
        self.stop(*names)
        self.start(*names)

    def is_running(self, name):
        return self.processes[name].poll() is None

    def spawn(self, *argv, **options):
        self.children.append(subprocess.Popen([str(argument) for argument in argv], **options))
        return self.children[-1]

    def cli(self, *argv, config=None, **options):
        return run_command(
            self.executable, "--config", config or self.directory + "/walbd.toml", *argv, **options
        )

    def etcdctl(self, *argv, directory=None, endpoints=None, prefix="", **options):
        directory = directory or self.directory
        return run_command(
            "etcdctl",
            "--cacert",
            directory + "/ca-cert.pem",
            "--cert",
            f"{directory}/{prefix}cert.pem",
            "--key",
            f"{directory}/{prefix}key.pem",
            "--endpoints",
            ",".join("https://" + address for address in endpoints or self.etcd_addresses),
            *argv,
            **options,
        )

    def create_volume(self, name, size="64M", gateway="host0"):
        self.cli("volume", "create", name, "--size", size, check=True)
        if gateway:
            self.cli("volume", "attach", name, "--to", gateway, check=True)

    def read_log(self, name):
        return open(self.get_path(name, "log"), errors="replace").read()

    def print_log(self, name, line_count=8, pattern=""):
        lines = [line for line in self.read_log(name).splitlines() if re.search(pattern, line)]
        log(f"log of {name}:\n" + "\n".join("      " + line[:360] for line in lines[-line_count:]))

    def get_status(self):
        result = self.cli("status", "--json", timeout=40)
        if result.returncode == 0:
            return json.loads(result.stdout)
        return {"health": "error", "volumes": [], "nodes": [], "gateways": [], "controller": None}

    def get_volume(self, name):
        return json.loads(self.cli("volume", "info", name, "--json", check=True).stdout)

    def is_everything_up(self):
        status = self.get_status()
        up_names = {entry["name"] for entry in status["gateways"] if entry["state"] == "up"}
        up_names |= {
            node["name"]
            for node in status["nodes"]
            if node["state"] == "up" and all(store["state"] == "up" for store in node["stores"])
        }
        return (
            status["health"] == "ok"
            and status["controller"]
            and up_names >= {*self.nodes, *self.gateways}
        )

    def get_uri(self, volume, gateway="host0"):
        return f"nbd+unix:///{volume}?socket={self.get_path(gateway, 'nbd.sock')}"

    def connect(self, volume, gateway="host0"):
        handle = nbd.NBD()
        handle.set_strict_mode(handle.get_strict_mode() & ~nbd.STRICT_BOUNDS)  # A volume may grow.
        handle.connect_uri(self.get_uri(volume, gateway))
        return handle

    def restart_etcd_member(self, name):
        self.restart(name)
        address = self.etcd_addresses[self.etcd_members.index(name)]
        wait_until(
            lambda: self.etcdctl("endpoint", "health", endpoints=[address]).returncode == 0, 20
        )


class Client:
    """Writes stamped blocks, reads them back, and records errors and the longest request."""

    def __init__(
        self,
        fleet,
        volume,
        block_count=4096,
        gateway="host0",
        delay=0.002,
        discard_fraction=0.0,
        max_blocks=4,
        reconnects=False,
    ):
        self.fleet, self.volume, self.gateway, self.reconnects = fleet, volume, gateway, reconnects
        self.block_count, self.delay = block_count, delay
        self.discard_fraction, self.max_blocks = discard_fraction, max_blocks
        self.versions, self.pending_versions, self.last_version = {}, {}, 0
        self.salt = random.getrandbits(32)
        self.request_count = self.mismatch_count = 0
        self.errors, self.max_latency, self.request_start_time, self.thread = [], 0.0, None, None
        self.reconnect()

    def reconnect(self):
        self.handle = None
        self.handle = self.fleet.connect(self.volume, self.gateway)
        return True

    def make_block(self, block, version):
        return (
            struct.pack("<IIQ", self.salt, block, version) * 256 if version else bytes(BLOCK_SIZE)
        )

    def write_blocks(self, first_block, count, is_discard=False):
        self.last_version += 1
        version, blocks = 0 if is_discard else self.last_version, range(
            first_block, first_block + count
        )
        for block in blocks:
            self.pending_versions.setdefault(block, set()).add(version)
        if is_discard:
            self.handle.trim(count * BLOCK_SIZE, first_block * BLOCK_SIZE)
        else:
            self.handle.pwrite(
                b"".join(self.make_block(block, version) for block in blocks),
                first_block * BLOCK_SIZE,
            )
        for block in blocks:
            self.versions[block] = version
            del self.pending_versions[block]
        return True

    def count_mismatches(self, first_block, count):
        data, mismatch_count = self.handle.pread(count * BLOCK_SIZE, first_block * BLOCK_SIZE), 0
        for index, block in enumerate(range(first_block, first_block + count)):
            allowed_versions = {self.versions.get(block, 0), *self.pending_versions.get(block, ())}
            actual = data[index * BLOCK_SIZE : (index + 1) * BLOCK_SIZE]
            mismatch_count += all(
                actual != self.make_block(block, version) for version in allowed_versions
            )
        return mismatch_count

    def fill_volume(self):
        for first_block in range(0, self.block_count, 256):
            self.write_blocks(first_block, min(256, self.block_count - first_block))
        return self

    def verify_volume(self, timeout=60):
        """Returns the number of wrong blocks, an exception, or None if the reads hang."""
        return call_with_timeout(
            timeout,
            lambda: self.mismatch_count
            + sum(
                self.count_mismatches(first_block, min(256, self.block_count - first_block))
                for first_block in range(0, self.block_count, 256)
            ),
        )

    def run_load(self):
        deadline = time.monotonic() + 600
        while self.is_running and time.monotonic() < deadline:
            count = random.randint(1, self.max_blocks)
            first_block, choice = random.randrange(self.block_count - count + 1), random.random()
            self.request_start_time = self.request_start_time or time.monotonic()
            try:
                if self.handle is None:
                    self.reconnect()
                if choice < 0.3:
                    self.mismatch_count += self.count_mismatches(first_block, count)
                else:
                    self.write_blocks(
                        first_block, count, is_discard=choice > 1 - self.discard_fraction
                    )
            except nbd.Error as error:
                if self.reconnects and (self.handle is None or not self.handle.aio_is_ready()):
                    self.handle, self.last_connect_error = None, str(error)
                    time.sleep(0.1)
                    continue
                self.errors.append(str(error))
                break
            self.max_latency = max(self.max_latency, time.monotonic() - self.request_start_time)
            self.request_start_time = None
            self.request_count += 1
            time.sleep(self.delay)

    def start_load(self):
        self.is_running, self.thread = True, threading.Thread(target=self.run_load, daemon=True)
        self.thread.start()
        return self

    def stop_load(self, timeout=20):
        self.is_running = False
        self.thread.join(timeout)
        return not self.thread.is_alive()

    def get_max_latency(self):
        start_time = self.request_start_time
        return round(max(self.max_latency, time.monotonic() - start_time if start_time else 0), 3)

    def wait_for_progress(self, timeout=10):
        request_count = self.request_count
        return wait_until(lambda: self.request_count > request_count + 20, timeout, 0.05)

    def expect_intact(self):
        if self.thread and self.reconnects:
            self.wait_for_progress(20)
        mismatches = (
            self.verify_volume() if not self.thread or self.stop_load() else "a request hangs"
        )
        return expect(
            mismatches == 0 and not self.errors,
            (
                f"{self.volume}: wrong blocks {mismatches}, errors {self.errors}, "
                f"{self.request_count} requests, longest {self.get_max_latency()} s"
            ),
        )

    def close(self):
        self.handle.shutdown()
        self.handle = None


def restore_etcd(fleet, snapshot_path):
    """Kills the controller and the only etcd member, and starts the member from the snapshot."""
    fleet.kill("controller0", "etcd0")
    shutil.rmtree(fleet.get_path("etcd0", "data"))
    run_command(
        "etcdctl",
        "snapshot",
        "restore",
        snapshot_path,
        "--name",
        "etcd0",
        "--initial-cluster",
        "etcd0=https://127.0.0.1:2380",
        "--initial-advertise-peer-urls",
        "https://127.0.0.1:2380",
        "--data-dir",
        fleet.get_path("etcd0", "data"),
        check=True,
    )
    fleet.start("etcd0")
    assert wait_until(lambda: fleet.cli("status").returncode == 0, 30), "etcd did not start"
