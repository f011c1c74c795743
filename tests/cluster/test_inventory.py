"""A deployment from an inventory, by `walbd cluster apply` and walbd-setup-machine."""

import contextlib
import json
import re
import shutil
import tomllib
from pathlib import Path

import pytest

from harness.hypervisor import Machine, find_cgroup
from harness.ports import reserve_ports
from harness.processes import run_command, wait_until

MANUAL_PAGE = Path(__file__).parents[2] / "docs/deployment.md"
SETUP_PATH = Machine.prefix / "sbin/walbd-setup-machine"
INVENTORY = """etcd = ["localhost"]
[[machines]]
hosts = ["store{8..10}"]
node = { stores = [{ path = "/dev/nvme0n1" }, { path = "/srv/store", size = "1G" }] }
"""


@pytest.fixture
def apply_inventory(executable, directory):
    def apply(text, check=True):
        (directory / "inventory.toml").write_text(text)
        return run_command(executable, "cluster", "apply", directory / "inventory.toml",
                           "--dir", directory / "fleet", "--json", check=check)

    return apply


@pytest.fixture
def machine(executable, directory):
    cgroup = find_cgroup()
    if not cgroup:
        pytest.skip("needs a writable cgroup2 file system")
    with contextlib.closing(Machine(executable, directory, cgroup)) as machine:
        yield machine


def read_files(directory):
    return {path: path.read_bytes() for path in directory.rglob("*") if path.is_file()}


def test_inventory_of_the_manual_changes_only_the_edited_machines(apply_inventory, directory):
    text = re.search(r"```toml\n(.*?)```", MANUAL_PAGE.read_text(), re.S)[1]
    assert len(json.loads(apply_inventory(text).stdout)["changed_hosts"]) == 3 + 60 + 200
    machines = directory / "fleet/machines"
    assert sorted(path.name for path in (machines / "ctl1").iterdir()) == ["controller", "etcd"]
    assert (machines / "store07/devices").read_text() == "/dev/nvme0n1\n"
    assert tomllib.loads((machines / "store27/node/walbd.toml").read_text())["node"] == {
        "name": "node-store27", "rack": "rack1", "metrics_listen": "0.0.0.0:9740",
        "stores": [{"path": "/dev/nvme0n1", "listen": "[::]:7400", "advertise": "store27:7400"}]}
    assert "host199" in (machines / "ctl0/controller/certificates.txt").read_text()

    files = read_files(directory / "fleet")
    assert json.loads(apply_inventory(text).stdout)["changed_hosts"] == []
    assert read_files(directory / "fleet") == files
    result = apply_inventory(text.replace("40..59", "40..58").replace("00..19", "00..18")
                             + '[[machines]]\nhosts = ["store19"]\nnode = { rack = "new" }\n')
    assert json.loads(result.stdout)["changed_hosts"] == ["store19"]
    assert "node-store59 stays valid" in result.stderr and not (machines / "store59").exists()
    assert {path for path, content in read_files(directory / "fleet").items()
            if content != files[path]} == {directory / "fleet/node-store19/walbd.toml"}


@pytest.mark.parametrize("old, new, cause", [
    ("size =", "sise =", "node.stores.sise: unknown key"),
    ("8..10", "8..7", "must have 1 to 10000 numbers"),
    ("store{8..10}", "../store", "../store"),
    ('"store{8..10}"', '"store8", "store{8..10}"', "store8 has more than one node"),
    ("node = {", 'node = { name = "one",', "have the name one"),
    ("node = {", "nodes = {", "need a controller, node or gateway"),
    ('["localhost"]', '["a", "b"]', "use 3 or 5"),
])
def test_bad_inventory_writes_nothing(apply_inventory, directory, old, new, cause):
    result = apply_inventory(INVENTORY.replace(old, new), check=False)
    assert result.returncode != 0 and cause in result.stderr, result.stderr
    assert not (directory / "fleet").exists()


def test_inventory_replaces_no_other_configuration(apply_inventory, directory):
    apply_inventory(INVENTORY)
    assert "differ" in apply_inventory(INVENTORY.replace("localhost", "other"), check=False).stderr
    config_path = directory / "fleet/node-store9/walbd.toml"
    config_path.write_text(config_path.read_text().split("\n", 1)[1])
    files = read_files(directory / "fleet")
    result = apply_inventory(INVENTORY.replace("1G", "2G"), check=False)
    assert "was not written from an inventory" in result.stderr
    assert read_files(directory / "fleet") == files


@pytest.mark.root
def test_machine_with_every_role_starts_under_systemd(apply_inventory, machine, executable,
                                                      directory):
    with reserve_ports() as port, contextlib.closing(machine):
        inventory = f"""etcd = ["127.0.0.1:{port}"]
            [[machines]]
            hosts = ["127.0.0.1"]
            controller = {{ api = false }}
            gateway = {{}}
            [[machines.node.stores]]
            path = "/var/lib/walbd/store0.img"
            size = "1G"
            journal_size = "16M"
            listen = "127.0.0.1:{port + 2}"
            """
        apply_inventory(inventory)
        machine.boot()
        shutil.copytree(directory / "fleet/machines/127.0.0.1", machine.root / "files")
        machine.run(SETUP_PATH, "/files")
        status_command = (executable, "status", "--config", directory / "fleet/walbd.toml")
        wait_until(lambda: re.search(r"1 of 1 up\nGateways: +1 of 1 up\nController: +controller-",
                                     run_command(*status_command, check=False).stdout),
                   "every server is up")
        assert (machine.root / "var/lib/walbd-etcd/data/member").is_dir()
        assert machine.run(SETUP_PATH, "/files").stdout == ""

        shutil.rmtree(directory / "fleet")
        apply_inventory(inventory)
        result = machine.run(SETUP_PATH, directory / "fleet/machines/127.0.0.1", check=False)
        assert "belongs to another cluster" in result.stderr


@pytest.mark.root
@pytest.mark.parametrize("properties, expected_match", [
    ("DEVTYPE=disk ID_SERIAL=s1", 'ENV{DEVTYPE}=="disk", ENV{ID_SERIAL}=="s1"'),
    ("DEVTYPE=partition ID_SERIAL=s1 ID_PART_ENTRY_UUID=u1",
     'ENV{DEVTYPE}=="partition", ENV{ID_PART_ENTRY_UUID}=="u1"'),
    ("DEVTYPE=partition ID_SERIAL=s1", None),
])
def test_udev_rule_matches_only_the_store(machine, properties, expected_match):
    """The container has no udev, so a script prints the device's properties."""
    machine.write_file("/stubs/udevadm", f"#!/bin/sh\nprintf '%s\\n' {properties}\n")
    (machine.root / "stubs/udevadm").chmod(0o755)
    machine.write_file("/files/node/walbd.toml", "")
    machine.write_file("/files/devices", "/dev/store\n")
    machine.boot()
    machine.run("mknod", "/dev/store", "b", 0, 0)
    result = machine.run("env", "PATH=/stubs:/usr/bin", SETUP_PATH, "/files", check=False)
    rules_path = machine.root / "etc/udev/rules.d/90-walbd-stores.rules"
    if expected_match:
        assert rules_path.read_text() == f'SUBSYSTEM=="block", {expected_match}, OWNER="walbd"\n'
    else:
        assert "no serial number or UUID" in result.stderr and not rules_path.exists()


@pytest.mark.root
def test_files_belong_to_the_user_of_an_overridden_unit(machine):
    machine.write_unit("walbd-gateway.service.d/user.conf", "[Service]\nUser=walbd-etcd\n")
    machine.write_file("/files/gateway/walbd.toml", "")
    machine.boot()
    machine.run(SETUP_PATH, "/files")
    assert machine.run("stat", "--format=%U", "/etc/walbd/gateway/walbd.toml").stdout == (
        "walbd-etcd\n")
